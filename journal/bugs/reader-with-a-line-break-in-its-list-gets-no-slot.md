# A reader whose list ended in a line break got no slot

- **Found by:** An outside test, run by a model.
- **How it showed:** The group's events stopped at the flip.
- **Cause:** [The same as between two names](carried-feed-stops-if-its-list-has-a-newline.md).
- **Fix:** The same.
- **Test:** `clients/reader-with-a-line-break-in-its-list-gets-no-slot.py`.
