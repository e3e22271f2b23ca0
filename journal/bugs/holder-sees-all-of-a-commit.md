# A hot row's holder saw half of a commit

- **Found by:** A review of the barriers that holders skip.
- **Showed as:** A holder had seen a cross-store commit in its decider. `SELECT ... WHERE id IN (2, 3) ORDER BY qty FOR UPDATE` then returned the new values in the order of the old ones.
  Or it counted no line of its new order, though that commit had loaded one with the keys off, then updated that line, and committed.
- **Cause:** PostgreSQL sorts before it locks, so waiting for a row does not mend the order. And the commit's probe takes a row that the transaction has updated for its own, and misses one that it has deleted.
- **Fix:** A lock that sorts several rows passes its barrier. The probe runs ahead of any statement that could update or delete such a row.
- **Test:** `test/finds/hot/holder-sees-all-of-a-commit.py`
