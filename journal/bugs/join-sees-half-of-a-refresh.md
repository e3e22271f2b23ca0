# A join saw half of a refresh

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** A join that waited for a `REFRESH` showed the view's new rows beside old ones of other tables.
- **Cause:** It locked its tables before its snapshots, and not its materialized views.
- **Fix:** It locks those too.
- **Test:** `test/finds/moves/join-sees-half-of-a-refresh.py`.
