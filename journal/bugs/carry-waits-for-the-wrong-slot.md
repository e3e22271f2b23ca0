# The command waited for one of a reader's two slots

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** readers were sent on with events unread.
- **Cause:** both slots have one successor, whose row had room for one.
- **Fix:** the row lists them all. Two successors would have given the reader each event twice.
- **Test:** `test/finds/clients/carry-waits-for-the-wrong-slot.py`.
