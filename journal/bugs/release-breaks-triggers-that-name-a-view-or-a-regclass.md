# A release broke triggers that named a view or a regclass

- **Found by:** An outside test, run by a model.
- **How it showed:** The release passed, and every insert then failed.
- **Cause:** It looked only for the dropped tables' own names, as types, and took the words of a message for a query.
- **Fix:** It compares the catalog before and after the drop, to learn what has gone. A function that a remaining table needs, at any depth, may not take a type from that, look it up by name, or call it. PL/pgSQL's validator was no help: it resolves only declarations, on a `search_path` that the release does not know.
- **Test:** `teams/release-breaks-triggers-that-name-a-view-or-a-regclass.py`, and `teams/release-knows-what-stored-code-needs.py`.
- **Cost:** Such a name is refused even in a branch that this side never takes. A name that is computed, or is a trigger's argument, is still not seen.
