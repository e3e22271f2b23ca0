# One odd transaction unbatches a sale for good

- **Found by:** An outside test of d156896f.
- **Showed as:** 193 orders in 4 s where there had been 933, until the router restarts.
- **Cause:** `Habit.Precedes` only ever adds tables.
- **Fix:** Open.
- **Test:** `test/finds/hot/one-odd-transaction-unbatches-a-sale-for-good.py`, which is expected to fail
