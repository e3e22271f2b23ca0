# One odd transaction unbatches a sale for good

- **Found by:** An outside test of d156896f.
- **Showed as:** 193 orders in 4 s where there had been 933, until the router restarts.
- **Cause:** `Habit.Precedes` only ever adds tables.
- **Fix:** A statement gets its ticket again once it has followed an update 16 times with no hot one behind it. If it has ever come between two, that takes 1,024 in a row.
- **Cost:** A transaction that is rarer than that may get `40001`, as the first of its kind always could.
- **Test:** `test/finds/hot/one-odd-transaction-unbatches-a-sale-for-good.py`
