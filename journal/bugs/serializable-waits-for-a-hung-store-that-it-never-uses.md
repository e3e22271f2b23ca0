# SERIALIZABLE waits for a hung store that it never uses

- **Found by:** A review.
- **Showed as:** A transaction of one table took 5 s, if it began just after another store had hung.
- **Cause:** It takes snapshots of the stores that a key could show it, and waited for a login or a cut there.
- **Fix:** It leaves a store out once its lease has run out, which takes 0.6 s at most.
- **Cost:** One that begins in that store's failover, and then checks a key there, gets `40001`. Those that began a moment later already did. A `DEFERRABLE` one with a free connection still waits.
- **Test:** `test/finds/record/serializable-waits-for-a-hung-store-that-it-never-uses.py`
