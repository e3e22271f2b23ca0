# A carried publication kept a withdrawn column

- **Found by:** an outside test of privileges, run by a model.
- **Showed as:** a column and rows that were withdrawn while a flip waited were published after it.
- **Cause:** the command copied the definition once, before it asked for the flip.
- **Fix:** the mover copies it before each attempt, and compares a digest of it behind the fence. A flip waits for a publication's DDL as for a writer. See [feeds](../feeds.md#what-changes-while-a-flip-waits).
- **Test:** `test/finds/access/carried-publication-keeps-withdrawn-column.py`, and `clients/feed-changes-between-check-and-fence.py`, which stops the mover after its last check.
- **Cost:** three small writes before each attempt at any flip, and one query beside its drain.
