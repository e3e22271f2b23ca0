# A join after a refresh across stores got 40001

- **Found by:** An outside test of these fixes, run by a model. No release had it.
- **How it showed:** A second `REFRESH` in the transaction waited for seconds, and failed at every try.
- **Cause:** The helper view that [freezes the rows](refreshed-view-is-empty-for-an-older-snapshot.md) counted as the application's DDL, and raised the catalog's version.
- **Fix:** It no longer counts.
- **Test:** `test/finds/moves/join-after-a-refresh-never-ends.py`.
