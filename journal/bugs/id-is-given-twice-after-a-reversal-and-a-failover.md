# An id was given twice after a reversal and a failover

- **Found by:** A reading of the code, by a model.
- **How it showed:** A group is flipped and reversed, with a few draws in between. An open transaction is shown the next id, and the store fails over and gives it again.
- **Cause:** The take-over sets the sequence, which gives up the 32 values that it had logged ahead. A router still [remembered that ceiling](id-after-setval-is-given-twice.md), since only a client's `setval` ended it.
- **Fix:** A take-over, and a hand-over that is taken back, count as a `setval`.
- **Test:** The last case of `test/finds/drivers/id-under-a-bound-is-given-twice.py`.
- **Cost:** One more record in the log for each flip.
