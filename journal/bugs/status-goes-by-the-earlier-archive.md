# Status went by the earlier archive

- **Found by:** An outside test's lead, by a model.
- **Showed as:** After `archive.name` had changed, it did not say that there was no point yet.
- **Cause:** The first store kept the last point's time, and not its archive.
- **Fix:** It keeps both.
- **Test:** `operator/status-goes-by-the-earlier-archive.py`.
