# A role with no grants emptied another team's copy

- **Found by:** An outside test of access, run by a model.
- **How it showed:** DDL on a temporary table, with another table's name inside a quoted name, took away that table's way back.
- **Cause:** The event trigger that empties a copy ahead of a function's DDL runs as a superuser, before PostgreSQL checks ownership.
- **Fix:** It acts only if the statement's role has the rights of the table's owner.
- **Test:** `test/finds/access/outsider-empties-another-teams-copy.py`.
- **Cost:** One more event trigger for `ALTER TABLE` and `CREATE INDEX`.
