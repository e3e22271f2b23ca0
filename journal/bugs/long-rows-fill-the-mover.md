# Rows of 100 MB took the mover to 2.6 GB

- **Found by:** An outside test of moves, run by a model, as a lead.
- **Showed as:** 16 such rows in four partitions took a mover to 2.6 GB.
- **Cause:** A server sends a row in one message. Each worker held it three times: as it came, as pending data, and as the message to the target.
- **Fix:** The mover's connections cut a long `CopyData` into pieces of 60 kB as they read it. The same run then took 80 MB.
- **What is left:** A changed row of a table with no key is in the outbox whole, and the mover holds that.
- **Test:** `TestALongRowComesInShortMessages`.
