# A move changed a string in a function

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** A function with a nested comment, a continued `E` string or a dollar tag outside ASCII returned `cleave.now()` for `now()`. One with `pg_catalog. now()` failed.
- **Cause:** The pattern with which `cleave.shared` splits a body knew none of those, nor a space or comment after a dot or `AS`.
- **Fix:** It follows PostgreSQL's rules for each, and keeps track of the code before a token.
- **Test:** `test/finds/sql/move-changes-strings-in-functions.py`.
- **Cost:** A body that an earlier version has changed stays so until the function is replaced.
