# A materialized view's rows reached a feed

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** after a flip and a refresh, a subscriber of all tables failed for good on a table that it lacked. A refresh across stores in such a schema was refused, and `check` had not said so.
- **Cause:** cleave fills a view by making it a table for one transaction, and logical decoding goes by the catalog as of each change.
- **Fix:** meanwhile the view and its TOAST table pass for the target of a rewrite, which decoding skips. That does not hide a `TRUNCATE`, as a first try showed, so in a published schema the copy is emptied by `DELETE`. The refusal is gone.
- **Test:** `test/finds/clients/refresh-after-a-flip-stops-the-subscriber.py`, `check-passes-a-refresh-beside-a-feed.py` and `refresh-across-stores-is-in-no-feed.py`.
