# Three rare forms were not followed

- **Found by:** Leads from an outside test of clients and SQL, run by a model, and then reproduced.
- **How it showed:** A function that the first store's dynamic SQL called could have that store's own `now()`. A function on pages worked on the placeholder, if its relation was computed. `localtime` as a label without `AS` gave `42601` in a moved function.
- **Cause:** No plan shows what the first two reach. `cleave.shared` has no grammar, and took that label for a call.
- **Fix:** [`now()` has a body](../time.md). A function on pages refuses a placeholder. A keyword that follows a whole expression is a label. The test also showed that a keyword at the very end of a function's body was never replaced.
- **Test:** `test/finds/sql/rare-forms-are-not-followed.py`.
- **Cost:** None.
