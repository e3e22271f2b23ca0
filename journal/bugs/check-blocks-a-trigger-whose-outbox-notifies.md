# Check blocked a trigger whose outbox notifies

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A false blocker, so that a shop could flip only by `--force`.
- **Cause:** Every table of a notifying statement was recorded as notifying.
- **Fix:** An earlier change, `findQuietTables`, had cured it.
- **Test:** `test/finds/user/check-blocks-a-trigger-whose-outbox-notifies.py`.
