# The advised subscription had no origin filter

- **Found by:** An outside test, run by a model.
- **How it showed:** Rows came back to the server that wrote them.
- **Cause:** The line named no option, so each had its default.
- **Fix:** Its block copies the old subscription's options from the subscriber's catalog.
- **Test:** `clients/carried-subscription-loses-its-origin-filter.py`.
