# Dynamic SQL showed a shared xmin in seven more ways

- **Found by:** An outside reading of [the check of scans](../xmin.md), by a model. N17 and N95.
- **How it showed:** Eight orders seemed to be one transaction.
- **Cause:** A name was taken for a table's after a comment or in `substring`. A quoted value was taken for data, though the text ran it. An insert hid a scan by `ctid`. And no count follows a held cursor, an error or a procedure's commit.
- **Fix:** The first four now count as computed, or as scanned. A held cursor, and an error that code raises or a value causes, are held to the tables that the code's strings name.
- **Cost:** Such an error becomes `0A000` if one of those tables has been batched.
- **Later:** Those last three were still wrong if [the table's name came from a row too](query-from-a-row-keeps-a-shared-xmin.md).
- **Test:** `test/finds/hot/computed-xmin-escapes-the-scan-check.py`.
