# A standby read used the replica's time zone

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** other days and sums than on the primary.
- **Cause:** a server's configuration is not replicated.
- **Fix:** each read takes the settings that its session has on the primary. Sending it to the primary on any difference was tried first, but `UTC` and `Etc/UTC` differ too. Of extensions' settings only a listed few are taken.
- **Test:** `test/finds/clients/standby-read-uses-the-replicas-time-zone.py`.
- **Cost:** one more round trip.
