# Ids given twice after reverse

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** After the reversal, ids 2, 3 and 4 came a second time.
- **Cause:** The restart reached only the owner. The take-over uses `setval`, which leaves the values that the old store's connections had cached.
- **Fix:** Before a flip, each of the follower's sequences that has a `CACHE` gets a new file, which makes every connection forget its values.
- **Test:** `test/finds/moves/ids-given-twice-after-reverse.py`.
- **Cost:** None.
