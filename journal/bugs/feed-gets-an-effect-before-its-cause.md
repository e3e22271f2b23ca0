# A feed got an effect before its cause

- **Found by:** An outside test of d156896f.
- **Showed as:** A client saw an order, and recorded its dispatch. The other store's feed had the dispatch before that order's invoice.
- **Cause:** A commit passes the barrier only if its tables are marked. Queries mark the tables that they read together, and a feed marks none.
- **Fix:** A store's state says whether it has a publication or a logical slot. If it has, and any table there is crossed, every write passes the barrier before it commits.
- **Cost:** One shared listing for each such commit, also of tables that are not published. While a decider is down with a commit in doubt there, those get `40001` too. Listing the published tables in each renewal would cost more.
- **Test:** `test/finds/clients/feed-gets-an-effect-before-its-cause.py`
