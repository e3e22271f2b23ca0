# A group could never move again once its old store was lost

- **Found by:** an outside test of moves, run by a model.
- **How it showed:** A group was flipped, and the store with its old copy was lost and taken out as the docs say. The job stayed `finishing` for ever.
- **Cause:** Only an abort that had already run out of patience asked whether the other store had been taken out. And `finish` waited to compare copies of which one was gone, while `reconcile` waited for the finish.
- **Fix:** A finish or an abort needs only the store that keeps the group, and skips emptying one that has been taken out. `finish` does not wait for a comparison with a store that the cluster file lacks. It still refuses copies that are known to differ.
- **Test:** `test/finds/moves/group-is-stuck-when-its-old-store-is-lost.py`.
- **Cost:** None.
