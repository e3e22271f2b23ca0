# A batched trigger had its role's old time zone

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** After `ALTER ROLE ... SET timezone`, a ledger stored the wrong day.
- **Cause:** A batch was given only what the session had set, and its connection kept older defaults.
- **Fix:** The rehearsal reads each setting that a cast or a listed function heeds, and the step carries them.
- **Cost:** Nine more values for each such update.
- **Test:** `test/finds/hot/batched-trigger-has-the-roles-old-time-zone.py`.
