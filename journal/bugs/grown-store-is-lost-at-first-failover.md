# A grown store was lost at its first failover

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** The routers never found the new primary.
- **Cause.** A process knew only the nodes in its cluster file.
- **Fix.** Each node names all of its store's in a setting, and a process follows those whose names are new to it. A known name keeps the file's address.
- **Test.** `test/finds/stores/grown-store-is-lost-at-first-failover.py`, which fails at 4c74281.
- **Cost.** None.
