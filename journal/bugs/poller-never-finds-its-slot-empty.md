# A poller never found its slot empty

- **Found by:** a tester of the fixes for slots and origins, who was a model.
- **Showed as:** a job that reads until nothing is left never ended.
- **Cause:** a fix had the router note the slots after each read, and the next read returned that write.
- **Fix:** only a slot's first read through a router writes. Each read waits for the standbys by itself.
- **Cost:** after a failover a poller can get up to a second's events again, as a stream's reader can.
- **Test:** `test/finds/clients/poller-never-finds-its-slot-empty.py`.
