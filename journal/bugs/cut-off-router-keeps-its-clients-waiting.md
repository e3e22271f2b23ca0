# A router that was cut off kept its clients waiting

- **Found by** a fault run, in which a mute router had all the clients.
- **How it showed.** Each statement waited 10 to 20 s for its error.
- **Cause.** A router took every silence for a failover, and waited it out.
- **Fix.** After 0.3 s with no store's answer it sends an `SSLRequest` to up to nine servers, four times in a second. In a failover a standby answers, and a machine whose server is down refuses.
  If nothing comes back, it closes its connections and ends every client's wait. Once back, it ends its old backends, whose locks would otherwise last until TCP had sent the close again.
- **Rejected.** A shorter limit for every wait would fail work in each slow failover. A bare TCP connect is answered by a proxy that passes nothing on.
- **Left.** A router with one server, or one that still reaches some server, cannot tell a cut from that store's outage, and waits as it does for one.
- **Test.** `test/finds/stores/cut-off-router-keeps-its-clients-waiting.py`. The errors come after 1.6 s.
- **Cost.** A cut of 1.3 to 10 s now fails the work that used to outlast it, and ends pinned sessions. A commit in flight gets `08007`, where it would have learnt its outcome. So does a freeze of all servers at once.
