# A restore computed other values than under the application's search_path

- **Found by:** A review of the manual, by a model.
- **Showed as:** `citext` was compared as text, in a generated column and an index, and the restore ended well.
- **Cause:** No catalog has that path.
- **Fix:** The restore computes them again with every schema of an extension or an operator on the path, unless that has another role's code, and ends with an error that names each table that differs. The stored values cannot be read instead: planning that query runs the table's code, and the mover's way round that writes. Materialized views and checks are not compared.
- **Cost:** One or two more scans of such a table, and an error also if the narrower path was the application's.
- **Test:** `backup/restore-computes-other-values-under-the-applications-search-path.py`.
