# A query shows a write, and misses the lent order that it followed

- **Found by:** Reading the one path of [licences](../licences.md) that had no model.
- **How it showed:** The store that decides lent orders was paused for over 3 s, and a client then wrote a note elsewhere. A query that had begun earlier returned the note, while those orders could yet commit unseen.
- **Cause:** Such a write went on without revoking the licence, on the guess that nobody can read that an order is missing while its decider is down. Its other stores can be read, and the decider may be paused or cut off only from some.
- **Fix:** The writer first marks the licence as stranded in the other stores. A statement that could see both then revokes it. One that was running starts again or gets `40001`.
- **Tests:** `write-passes-a-licence-whose-store-is-down.py` in `test/finds/hot`, which plants the licence itself, and three broken variants in `models/loan.pml`.
