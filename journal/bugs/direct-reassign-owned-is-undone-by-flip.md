# A flip undid a direct REASSIGN OWNED

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After `REASSIGN OWNED` in the first store alone, a flip passed, and a `SECURITY DEFINER` function ran as its former superuser again.
- **Cause.** That command fires no event trigger, so it leaves no stray. A flip compared only the group's tables, and a backup compared nothing without a stray.
- **Fix.** Each flip and each backup also compares an outline of the whole schema: every object but indexes, with its owner, privileges and properties, and the source of each function.
- **Test.** [The script](../../test/finds/tools/direct-reassign-owned-is-undone-by-flip.py).
- **Cost.** One more catalog query in each of two stores, before each attempt at a flip and outside its stall. A backup has one for each group too.
- **Not compared without a stray:** the printed text of views, SQL-standard bodies and other tables' expressions. Printing those locks their tables, so any long migration would hold up every flip. Only a superuser who switches event triggers off on a direct connection, or writes the catalog, can change them unnoticed. `cleave reconcile` compares them.
