# An update of a partitioned table failed for an ordinary role

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** 40001 at any concurrent update of a row.
- **Cause.** [Following a row's versions](delete-takes-row-inserted-after-it-began.md) needed `SELECT` on the partition itself.
- **Fix.** `cleave.latest_place` runs as cleave.
- **Test.** `test/finds/sql/update-of-partitioned-table-fails-for-ordinary-role.py`.
- **Cost.** On a direct connection any role can ask where a row's last version is. That shows no values.
