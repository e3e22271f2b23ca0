# Half of a migration was seen

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A client read a migration's version row, and its next insert in another store ran the function that the migration had replaced.
- **Cause.** DDL's prepared participants marked no table, so no barrier waited for them, and DDL on a function, role or type takes no lock that holds a reader.
- **Fix.** They mark all tables, and the schema (`xact.Schema`), which every statement counts as reading, blind inserts too.
- **Test.** `test/finds/core/half-a-migration-is-seen.py`, which fails at 4c74281.
- **Cost.** DDL's commit waits until every router knows the mark, unless it is there already. For about ten seconds after DDL, every statement in the other stores passes a barrier.
