# A reader that set its name lost its slot

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** no slot after a switchover.
- **Cause:** a routed reader was known only by its `application_name`.
- **Fix:** it also held an advisory lock. [A table has since replaced both](subscriber-is-not-found-under-its-name.md).
- **Test:** `test/finds/clients/renamed-reader-loses-its-slot.py`.
