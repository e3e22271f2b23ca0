# Keys broke when DDL took a table into a moved group

- **Found by:** An outside test of moves and DDL, run by a model.
- **How it showed:** After an empty table with a foreign key was attached to a moved table, every insert into it failed, and every delete from its parent. `INHERIT`, and a default from the group's sequence, did the same.
- **Cause:** Only keys that the DDL had made were listed as being between stores, and only those were built in every store.
- **Fix:** The keys from and to a table that has changed groups are taken off the list and put on it anew.
- **Test:** `test/finds/moves/keys-break-when-table-joins-moved-group.py` and `sql/keys-follow-a-table-into-a-moved-group.py`.
- **Cost:** That DDL locks the keys' other tables too, as adding the keys would.
- **What failed:** At first DDL in a function was missed, since an earlier step had already noted the new group.
