# A procedure that was older than a group read its old copy

- **Found by:** reading [the fix for other procedures](procedure-commits-what-it-read-in-old-copy.md), by a model.
- **How it showed:** It stored a stale value, and its client got no error.
- **Cause:** It held the fences of the groups that it read when it began, and the table was then in none. Its plans outlived the flip.
- **Fix:** It holds a lock for each table that it is known to use, and one that marks it as a procedure. `cleave.lockers` counts the first, and every lock of a marked backend, so a flip waits for whatever its dynamic SQL has really touched, in whichever group that is by then. A later transaction of it plans afresh, and the seal refuses it a frozen copy. `cleave.lockers` also left out whoever waited for the fence of *another* group.
- **Test:** `test/finds/stores/procedure-older-than-a-group-reads-its-old-copy.py` and `TestAProcedureThatCommitsCannotReadAFrozenCopy`. The script's first version needed the flip to overtake the procedure. This one lets it wait, and demands the new value and no error.
- **Cost:** A query for each table, in the round trips before and after such a procedure. A flip waits for it.
