# A role's name became SQL in a backup

- **Found by** an outside test of access, run by a model.
- **How it showed.** The restore read part of the name as SQL.
- **Cause.** The name stood between fixed dollar quotes.
- **Fix.** The block is a string constant. The placeholder for the database's name, which a name could also hold, is random.
- **Test.** `test/finds/access/role-name-becomes-sql-in-backup.py`, which fails at 4c74281.
- **Cost.** None.
