# A failover in a flip forgot every reader

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** "No feed is waiting", and no more events.
- **Cause:** the readers were listed before the new primary had made the slots again. A fix had caused that.
- **Fix:** the list includes the slots that the last primary noted.
- **Test:** `test/finds/clients/failover-in-a-flip-forgets-every-reader.py`.
