# A procedure that is older than a group reads its old copy (open)

- **Found by** reading [the fix for other procedures](procedure-commits-what-it-read-in-old-copy.md), by a model.
- **How it shows.** It stores a stale value, and its client gets `08007`.
- **Cause.** It holds the fences of the groups that it read when it began, and the table was then in none.
- **Fix.** None has been tried. The flip could end such backends, as `cleave.evict_readers` ends direct clients, but it must first keep their next transaction from a kept plan.
- **Test.** `test/finds/stores/procedure-older-than-a-group-reads-its-old-copy.py`, which is expected to fail.
