# A join missed unseen DDL for a moment after a survey

- **Found by:** A run of all tests in which a fifth of each one's processes were frozen at random, for up to 165 ms at a time.
- **How it showed:** A superuser had disabled cleave's event triggers, and changed a table and a function in one store. Joins of the table were refused, but the next statement ran the old function.
- **Cause:** The search for traces does nothing while the store's schema clock is run out. The survey of the table ended the wait, and left the clock for a later poll to rewind. That was found by reading.
- **Fix:** The survey rewinds it.
- **Test:** `TestASurveyRewindsTheSchemaClock`.
