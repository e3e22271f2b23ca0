# reconcile forgave a direct revoke on a supplied function

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** It said that the stores agreed, and the function could still be called beside a moved table.
- **Cause:** The comparison left out the objects of PostgreSQL and of extensions.
- **Fix:** A full comparison has the privileges of their functions and tables. Those of `PUBLIC` are compared only within a major version. [The first try](grant-on-all-tables-stops-flips-and-backups.md) saw drift where there was none.
- **Test:** `access/reconcile-forgives-a-revoke-on-an-extensions-function.py`.
- **Cost:** A store with such a grant of its own now counts as drifted.
