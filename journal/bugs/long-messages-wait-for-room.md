# Long parameters, rows and COPY data fill the router

- **Found by:** An outside review of d156896f.
- **Showed as:** Each parameter, row or message of `COPY` took several times its size, for any number of clients at once.
- **Cause:** Every message was read whole into a buffer that doubled, and was then copied once or twice.
- **Fix:** A long statement waits for room before it is read. A long row passes through a file, and `COPY` data in pieces. See [memory](../memory.md).
- **Cost:** Parameters of over 96 MiB begin a second apart. A transaction can get `53200` behind statements that wait for 10 s.
- **Test:** `test/finds/limits/long-messages-wait-for-room.py`
