# A cancel of a function across stores comes as 40001

- **Found by:** Cancelling calls at random moments, beside migrations.
- **Showed as:** `40001`, "the first store could not name a type", for 35 of about 1,600 cancels. A client would run that again.
- **Cause:** The cancel ended the router's own query for a type's name, whose every error was taken for a lost store.
- **Fix:** The interruption's own error comes first. The same trial then gave none.
- **Test:** None. The cancel must come within that one query.
