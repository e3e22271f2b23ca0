# Restore to a listed time takes the point before

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `restore --to` with the time that `restore-point list` printed restored the point before that one, and exited 0.
- **Cause:** The list cut off the milliseconds.
- **Fix:** It prints them. No other printed time is meant to be given back.
- **Test:** `operator/restore-to-a-listed-time-takes-the-point-before.py`
- **Cost:** None.
