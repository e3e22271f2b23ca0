# A delete by a unique key made a holder

- **Found by:** A test of self-contained writes.
- **Showed as:** Every order that deleted its cart by the primary key was a holder.
- **Cause:** Such a delete is studied as a lock, so its habit never learnt that no hot update follows.
- **Fix:** It is studied as other branches are.
- **Cost:** None.
- **Test:** `test/finds/hot/delete-by-a-unique-key-makes-a-holder.py`
