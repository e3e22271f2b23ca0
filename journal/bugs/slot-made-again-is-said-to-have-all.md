# A slot that was made again was said to have all

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** its reader lacked events.
- **Cause:** a slot was known by its name.
- **Fix:** the old owner resets each slot's statistics, whose time of reset a new slot lacks.
- **Test:** `test/finds/clients/slot-made-again-is-said-to-have-all.py`.
