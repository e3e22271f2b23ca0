# A poll whose text came from a row was repeated

- **Found by:** a tester of the fixes for slots and origins, who was a model.
- **Showed as:** a job runner's call succeeded, and the slot's changes were gone.
- **Cause:** dynamic SQL that could be anything counted as acting outside only if the application had added a function that does.
- **Fix:** it also counts in a store that has a feed.
- **Cost:** such a statement gets `40001` there, where it was run again.
- **Test:** `test/finds/clients/poll-from-a-rows-text-is-repeated.py`.
