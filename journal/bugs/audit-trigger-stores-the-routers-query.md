# current_query() gave the router's text

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** An audit trigger stored a statement with `$1` in place of its constants, or one statement of a string.
- **Cause:** The router prints some statements anew, and sends a string's statements one by one.
- **Fix:** The store is told the client's text with [its address](../../docs/catalog-edits.md#built-in-functions), by the same means. Where it cannot be told, it gives its own text, as before.
- **Test:** `test/finds/sql/audit-trigger-stores-the-routers-query.py`.
- **Cost:** One more query in the pipeline of each statement whose code asks, and such a statement is not batched.
- **What failed:** The bodies were given only to stores on which the router held a lease, so the first such statement of a router that had been idle got `40001`. A CI run showed that.
  Each store now gets them when a transaction first borrows a connection there.
