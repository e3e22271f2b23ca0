# Two kinds of lockers deadlock through queue

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** Each such cycle stopped the row for 0.5 s.
- **Cause:** The queue was told that others could be waiting only after a lock by the exact row key.
- **Fix:** It is told so after any lock or write in a hot table.
- **Test:** `test/finds/sale/two-kinds-of-lockers-deadlock-through-queue.py`.
- **Cost:** None.
