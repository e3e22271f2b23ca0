# A deferrable trigger fired ahead of a spanning one

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A cascade's deferrable trigger missed the rows of the parent's trigger.
- **Cause:** It stays with its store, and only the tables of the spanning triggers were searched for one.
- **Fix:** Every written table is searched. It is an obstacle if it is immediate, or `SET CONSTRAINTS` has run, and one of the two changes what the other uses.
- **Cost:** `check` does not foresee `SET CONSTRAINTS`.
- **Test:** `test/finds/routines/deferrable-trigger-fires-ahead-of-a-spanning-one.py`.
