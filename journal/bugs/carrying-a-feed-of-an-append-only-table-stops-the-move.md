# Carrying the feed of an append-only table stopped the move

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** "cannot delete from table" in the relay.
- **Cause:** the follower's publication made PostgreSQL refuse deletes on a table with no fit replica identity.
- **Fix:** such tables get a publication of their own, which takes updates and deletes only from the take-over.
- **Test:** `test/finds/record/carrying-a-feed-of-an-append-only-table-stops-the-move.py`.
