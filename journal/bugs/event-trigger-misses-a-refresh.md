# An event trigger missed refreshes

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** A log of refreshes lacked those of a moved view, and concurrent ones across stores.
- **Cause:** The first runs where the application's event triggers are off, and the second is no `REFRESH` at all.
- **Fix:** `cleave check` blocks the flip for a trigger that fires on that command. One that is made after the flip still misses them.
- **Test:** `test/finds/moves/event-trigger-misses-a-refresh.py`.
