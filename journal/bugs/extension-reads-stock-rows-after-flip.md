# An extension's function read stock rows after a flip

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** With a word added to `us_lex`, `standardize_address` of a moved table's column ignored that word.
- **Cause.** An extension's tables are made by its script in each store, and are no placeholders. Routers caught dynamic SQL that used one, but not an immutable function in C.
- **Fix.** Outside the first store, each table that an extension has marked as holding the application's data has a seal, so any code that reads it is refused. DDL passes, since the extension's scripts may read it. An upgrade adds the seals.
- **Test.** [The script](../../test/finds/tools/extension-reads-stock-rows-after-flip.py).
- **Cost.** Such a call gets `0A000` even if the rows are still the stock ones. Copies of the lookup tables in the group do work.
- **Rejected:** copying those rows to every store, as for `spatial_ref_sys`. Other extensions write theirs often and together with other tables, and they have sequences, keys and triggers.
