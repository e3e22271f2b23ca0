# REVOKE failed while generated columns were carried

- **Found by:** An outside test of this release's fixes, run by a model. No release had it.
- **How it showed:** After any `CREATE FUNCTION`, `REVOKE` on a moving table with a generated `tsvector` got XX000, "tuple concurrently updated".
- **Cause:** The table was [carried without need](flip-starves-while-functions-are-created.md). And the relay updates a carried table's rows of `pg_attribute`
  in each batch, as it does those of `pg_class` to lift a check. `GRANT` and `REVOKE` lock no table, so nothing kept the two apart.
- **Fix:** While a group moves, a router locks the empty table `cleave.catalog_turns` before `GRANT`, `REVOKE` and `DROP OWNED`. The relay locks it in a
  conflicting mode before it changes the catalog, and gives way after 100 ms.
- **Test:** `test/finds/fixes/revoke-fails-while-generated-columns-are-carried.py`, and `revoke-fails-after-dictionary-changed.py` for a table that must be carried.
- **Cost:** Only while a table is carried or its checks are lifted: those statements wait for the relay's batch or chunk, and the relay for their transactions, whichever table they name.
- **Later:** An event trigger [took the router's part](revoke-in-do-block-fails-in-follower.md).
