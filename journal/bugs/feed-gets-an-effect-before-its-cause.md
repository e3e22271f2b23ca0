# A feed got an effect before its cause

- **Found by:** An outside test of d156896f.
- **Showed as:** A client saw an order, and recorded its dispatch. The other store's feed had the dispatch before that order's invoice.
- **Cause:** A commit passes the barrier only if its tables are marked. Queries mark the tables that they read together, and a feed marks none.
- **Fix:** A store's state lists its published tables. If any table there is crossed, their writes pass the barrier before they commit.
- **Cost:** One shared listing for each such commit. While a decider is down with a commit in doubt there, those get `40001`. A first fix spared the list, and so [did that to every table](outage-stops-every-write-of-a-store-with-a-feed.md).
- **Test:** `test/finds/clients/feed-gets-an-effect-before-its-cause.py`
