# A hung router's open write blocked flips

- **Found by:** a review of upgrades, with a paused router.
- **Showed as:** a flip that gave up after 30 s, for as long as the router hung.
- **Cause:** coordinators ended a lost router's transactions only once someone waited for their locks. A flip waits for a slow writer without asking for any.
- **Fix:** they also end them if a flip that has been asked for would wait for one.
- **Test:** `test/finds/moves/hung-routers-open-write-blocks-flips.py`.
