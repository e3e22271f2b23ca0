# Seeding changed characters in an EUC_JP database

- **Found by** an outside test of the operator's tools, run by a model, as a lead.
- **How it showed.** After a flip, a default and an enum's label with a character that has two codes gave the other code.
- **Cause.** The schema was dumped and restored in UTF-8. The stores' comparison reads UTF-8 too, so it saw no difference.
- **Fix.** Both use the database's own encoding. A store that was seeded earlier keeps the other code.
- **Test.** [The script](../../test/finds/tools/rows-lost-and-changed-in-euc-jp-database.py) has such a table.
- **Cost.** None.
