# A release took a column for a table

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** It was refused for `orders.customer%TYPE`, since the other side had a table `customer`.
- **Cause:** [A fix](release-breaks-triggers-that-borrow-a-type.md) took any qualifier for a schema, and read comments.
- **Fix:** It knows each table's schema and the two forms, and skips comments.
- **Test:** `teams/release-takes-a-column-for-a-table.py`.
- **Cost:** None.
