# The all-data roles reached cleave's tables

- **Found by** an outside test of access, run by a model.
- **How it showed.** One read the outbox, and one took another team's group.
- **Cause.** Only `cleave.meta` had row security.
- **Fix.** Every table has it, and every view acts with its reader's rights. An event trigger covers those made later.
- **Test.** `test/finds/access/all-data-roles-reach-cleaves-tables.py`.
- **Also.** Sequences have no row security, so `pg_write_all_data` can still set them: `access/all-data-writer-sets-cleaves-sequences.py`.
