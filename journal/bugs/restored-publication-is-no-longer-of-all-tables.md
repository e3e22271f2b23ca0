# A restored publication was no longer of all tables

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A later schema's tables were left out of the feed.
- **Cause.** The backup had the list that cleave makes of it.
- **Fix.** The script gives it its form back, and likewise one of a schema.
- **Test.** `test/finds/backup/restored-publication-is-no-longer-of-all-tables.py`.
