# N2: a write outlasted the signalled commit that it had read

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** with an external store's standby paused, a transaction read a cancelled commit's row there, and its write in another store was acknowledged.
- **Cause:** only foreign keys waited for that standby.
- **Fix:** so does any commit whose transaction has read that store. It gets `40001` if the primary is gone. A first fix missed the stores that a join only fetches from.
  What is left, one PostgreSQL gives too. The read alone is in `experiments/held-warning/one-postgres.py`. A client that writes what it read in a later transaction has that write accepted by the promoted standby.
- **Test:** `test/finds/stores/child-of-a-signalled-commit-in-an-external-store.py`.
- **Cost:** such a commit first waits for a replicated write there, which all that wait share.
