# A hot update rolled back the LOCK or NOTIFY before it

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** After a slow `BEGIN`, an update of a hot row silently undid a `LOCK TABLE` or `NOTIFY`, and `COMMIT` succeeded.
- **Cause:** The clock dropped the participant that it had begun early, and took an empty log of settings for proof that nothing had run there.
- **Fix:** A participant counts its pipelines, and is dropped only if it has had none but its `BEGIN`.
- **Test:** `test/finds/clients/lock-and-notify-dropped-by-hot-update.py`
- **Cost:** None.
