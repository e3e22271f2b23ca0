# A flip dropped a reader whose list had a line break

- **Found by:** An outside test, run by a model.
- **How it showed:** It got no new slot, no advice and no warning.
- **Cause:** Its command was searched for a publication's name between quotes, commas or spaces.
- **Fix:** The command is split as PostgreSQL splits it, and so is its list.
- **Test:** `clients/carried-feed-stops-if-its-list-has-a-newline.py`.
