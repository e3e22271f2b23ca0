# A backup's restore stops at a newer store's subscription

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** With a subscription in a store of PostgreSQL 18, the script of a database of 15 stopped at `streaming requires a Boolean value`, before its materialized views and event triggers.
- **Cause:** A later store's subscriptions are written as `pg_dump` gives them, with the options of that store's version.
- **Fix:** open.
- **Test:** `test/finds/tools/backup-stops-at-a-newer-stores-subscription.py`.
