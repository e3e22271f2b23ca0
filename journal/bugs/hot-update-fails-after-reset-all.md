# Hot update fails after reset all

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** After `RESET ALL` or `SET SESSION CHARACTERISTICS`, an update of a hot row got `42704`.
- **Cause:** Those are logged under a name that is no setting, which the router then asked a store for.
- **Fix:** It passes those over. Such a transaction defers nothing anyway.
- **Test:** `clients/hot-update-fails-after-reset-all.py`.
- **Cost:** None.
