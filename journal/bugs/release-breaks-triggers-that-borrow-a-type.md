# A release broke triggers that borrowed a type

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Every insert failed afterwards, since a trigger declared a variable by `%TYPE` of a table on the other side.
- **Cause:** PostgreSQL records no such dependency, and the release dropped the table.
- **Fix:** Each store's own transaction looks for such functions, and the trial refuses the release with the name. `cleave crossings` does not list them.
- **Test:** `teams/release-breaks-triggers-that-borrow-a-type.py`.
- **Cost:** It goes by the text, so a helper that only the other side calls can block a release too.
