# Reading own row with char column stalls

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** It stalled for 10 s, every time.
- **Cause:** The printer's error was taken for a passing one, and tried again until the hold limit.
- **Fix:** Any error of the parser or the printer is an obstacle, which is kept.
- **Test:** `test/finds/hot/reading-own-row-with-char-column-stalls.py`.
- **Cost:** Such a read runs the pending statements.
