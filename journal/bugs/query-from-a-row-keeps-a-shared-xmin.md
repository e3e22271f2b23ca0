# A stored query showed a shared xmin in a held cursor, an error or a procedure that commits (N17)

- **Found by:** The project's own reading of [the check of scans](../xmin.md).
- **How it showed:** Eight orders seemed to be one transaction.
- **Cause:** No count of scans can follow those three, and the code's strings named neither the column nor its table.
- **Fix:** The tables that such a statement reads are searched for rows that spell `xmin`, and it is held to the tables that those rows name.
- **Cost:** A query for each such table, of its first 10,000 rows.
- **Later:** The search missed [a text that no such row spells](encoded-query-keeps-a-shared-xmin.md), and has been replaced.
- **Test:** `test/finds/hot/query-from-a-row-keeps-a-shared-xmin.py`.
