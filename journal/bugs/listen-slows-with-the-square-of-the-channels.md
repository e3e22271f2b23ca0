# `LISTEN` slowed with the square of the channels

- **Found by:** An outside test of d156896f.
- **Showed as:** 2,408 channels took 90 s, where PostgreSQL took 3 for 8,000.
- **Cause:** The hub and the session each searched one whole list for each entry of another, at every change.
- **Fix:** Both look only at the channels that have changed.
- **Test:** `test/finds/clients/listen-slows-with-the-square-of-the-channels.py`
