# A procedure that is older than a group reads its old copy (open)

- **Found by** reading [the fix for other procedures](procedure-commits-what-it-read-in-old-copy.md), by a model.
- **How it shows.** It stores a stale value, and its client gets no error.
- **Cause.** It holds the fences of the groups that it read when it began, and the table was then in none.
- **Fix.** Not yet in. A trial had the procedure hold an advisory lock for each of its tables, which `cleave.lockers` counted as a lock on that table. The flip then waited, and one run of this case was right.
  It changes what every flip runs, and has had no other test. The same gap is open for a table that changes groups, or that only dynamic SQL reaches and whose move begins later.
- **Test.** `test/finds/stores/procedure-older-than-a-group-reads-its-old-copy.py`, which is expected to fail.
