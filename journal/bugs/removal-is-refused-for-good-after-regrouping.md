# Removal is refused for good after regrouping

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** The removal always said that some group was in another store.
- **Cause:** A transit group that has ended keeps its row in `cleave.authority`, so that its id is never given again, and the guard counted that row.
- **Fix:** The guard counts only the groups that exist.
- **Test:** `test/finds/operator/removal-is-refused-for-good-after-regrouping.py`.
- **Cost:** None.
