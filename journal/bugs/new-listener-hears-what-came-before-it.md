# A new listener heard what came before it

- **Found by:** An outside test.
- **Showed as:** A third of the time, a session heard a notification that had been acknowledged before its `LISTEN`.
- **Cause:** It was on its way to another session of that router, and was given to all who listened when it arrived.
- **Fix:** The router first passes on all that has been committed.
- **Cost:** A round trip to each store, for a transaction that joins a channel which that router already hears.
- **Test:** `test/finds/clients/new-listener-hears-what-came-before-it.py`
