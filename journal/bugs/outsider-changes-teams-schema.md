# An outsider changed a team's tables

- **Found by** an outside test of access, run by a model.
- **How it showed.** A table's owner outside the group's role ran `REASSIGN OWNED` and `ALTER INDEX`.
- **Cause.** `REASSIGN OWNED` fires no event trigger, and `ALTER INDEX` locks only the index.
- **Fix.** The check counts a lock on an index as one on its table, and the router asks for it after `REASSIGN OWNED`. `TRUNCATE` and maintenance change no schema, and keep PostgreSQL's own rules.
- **Test.** `test/finds/access/outsider-changes-teams-schema.py`, which fails at 4c74281.
- **Cost.** None.
