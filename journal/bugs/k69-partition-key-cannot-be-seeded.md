# A partition key could not be seeded (K69)

- **Found by** an outside test of moves, run by a model.
- **How it showed.** No group could move: `42P17`.
- **Cause.** Seeding makes functions return NULL meanwhile, so the key folded to a constant.
- **Fix.** A function that a partition key calls returns a value of its type. Others still return NULL, which no cast rejects.
- **Test.** `test/finds/moves/k69-partition-key-cannot-be-seeded.py`, which fails at 4c74281.
- **Cost.** None.
- **What failed.** A key that casts such a text to a date, or calls a function of a composite type, can still be refused. The move then ends with the reason, and changes nothing.
