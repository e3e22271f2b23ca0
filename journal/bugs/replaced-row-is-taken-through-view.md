# A delete through a view took a row that had replaced an identical one

- **Found by** the fix of [the same bug in tables](delete-takes-row-inserted-after-it-began.md).
- **How it showed.** A new cart with an item was deleted as empty, because the view showed the same values for it as for the old one.
- **Cause.** A view has no `ctid`, and a role with column privileges may not read it. So rows were told apart by their values.
- **Fix.** The router follows the view's columns to their tables. `cleave.row_versions` looks the rows up there, by primary key if that is shown, once on the cut and once under the statement's snapshot.
  A version that the cut lacks gives 40001. It returns salted digests, and only for a lookup that a router has signed, so it shows nothing of hidden rows.
- **Test.** `test/finds/sql/replaced-row-is-taken-through-view.py`; `TestWriteAfterItsCut`.
- **Cost.** Two more lookups of each fetched row, or two scans of the table if the view shows no indexed column. A change of a hidden column in that moment gives 40001 too, and so does any change of the table if the view
  shows no column of a plain built-in type as it is.
- **Rejected.** Counting the cut's surviving rows with `FOR SHARE` would wait for rows that do not match. Comparing `xmin` with the cut's snapshot misses subtransactions.
