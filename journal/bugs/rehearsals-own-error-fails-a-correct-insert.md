# A rehearsal's own error failed a correct insert

- **Found by:** An outside test of d156896f.
- **Showed as:** A false `23503`, or `40001`, on every try, once the checkout had been shown an id.
- **Cause:** A rehearsal evaluates more than PostgreSQL does, such as every policy, and an index's expression outside its predicate. Its error was taken for the statement's.
- **Fix:** [That is now noticed](insert-that-outwaits-a-delete-misses-its-own-parent.md), and the router then trusts no error of that rehearsal again: the statement takes the plain way.
- **Cost:** One `40001` for each such statement on each router, and again after DDL or a flip.
- **Test:** `test/finds/hot/rehearsals-own-error-fails-a-correct-insert.py`
