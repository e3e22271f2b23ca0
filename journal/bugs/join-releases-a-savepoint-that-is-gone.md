# A join releases a savepoint that is gone

- **Found by** an overloaded peak day, twice, and then by reading.
- **How it showed.** A lone join of a moving group got `3B001`: savepoint "cleave_read" does not exist.
- **Cause.** It took three tries. The first left a transaction open, so the second set a savepoint against a flip. It then began anew for its cut, had to start over, and left the third to release that savepoint.
- **Fix.** A participant that is dropped forgets its savepoint.
- **Again.** Joins beside migrations met the same with `cleave_join`, which a filter that can fail sets before the join knows that it needs a cut. The cut now forgets that too.
- **Test.** `test/finds/sql/join-starts-over-in-a-moving-group.py`.
- **Cost.** None.
