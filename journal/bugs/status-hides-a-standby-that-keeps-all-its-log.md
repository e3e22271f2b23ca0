# Status hid a standby that kept all its log

- **Found by:** An outside test, by a model.
- **Showed as:** Its disk filled with no warning.
- **Cause:** Only a primary noted its trouble.
- **Fix:** `status` asks each standby for the segments that have waited 30 s, and warns of ten that the primary has archived.
- **Cost:** With an archive, `status` logs in to each standby.
- **Test:** `operator/status-hides-a-standby-that-keeps-all-its-log.py`.
