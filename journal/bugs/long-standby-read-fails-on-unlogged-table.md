# A long standby read failed on an unlogged table

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** `0A000` after the first rows.
- **Cause:** an answer that had begun could not be run again.
- **Fix:** the router holds the answer back until it is whole.
- **Test:** `test/finds/clients/long-standby-read-fails-on-unlogged-table.py`.
- **Cost:** the first row comes later, and a long answer takes room in the router's temporary folder.
