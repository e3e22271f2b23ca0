# A fast-path setval with its arguments in text was lost

- **Found by:** A reading of [an earlier fix](direct-setval-in-old-store-is-lost.md), by a model.
- **How it showed:** A direct client's hand-written call succeeded in a store that the sequence had left.
- **Cause:** Only `regclass`'s receive function was wrapped.
- **Fix:** So is its input function. It runs as its caller, since a name depends on the `search_path` and on rights, and the router takes its frame out of an error's context.
- **What failed:** The first wrapper called itself without end, as the guard's own constants are read with no query too. A `SECURITY DEFINER` wrapper, like the receive function's, would have read `"$user"` as the superuser.
  A twin of `setval` with a domain for its argument would change its signature, and so every `GRANT` on it.
- **Test:** `moves/fast-path-setval-in-text-is-lost.py`, and `sql/regclass-is-read-as-its-caller-would.py`.
- **Cost:** 1.2-1.3 µs for each `regclass` constant (three alternated runs of 100,000, on PostgreSQL 18). From 16, `pg_input_is_valid(name, 'regclass')` raises the error that it would have reported. So the wrapper waits for the first move; an outside test objected to it in a database that is not split.
