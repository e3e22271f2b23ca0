# Three rare forms are not followed (open)

- **Found by:** Leads from an outside test of clients and SQL, run by a model, and then reproduced.
- **How it showed:** A function that the first store's dynamic SQL calls can have that store's own `now()`. A function on pages works on the placeholder, if its relation is computed. `localtime` as a label without `AS` gives `42601` in a moved function.
- **Cause:** No plan shows what the first two reach. `cleave.shared` has no grammar, and takes that label for a call.
- **Fix:** None.
- **Test:** `test/finds/sql/rare-forms-are-not-followed.py`, which is expected to fail.
- **Cost:** None.
- **What failed:** For the time, [demanding the first store's](dispatched-function-is-not-followed.md) refused ordinary transactions. No code was tried for the other two.
