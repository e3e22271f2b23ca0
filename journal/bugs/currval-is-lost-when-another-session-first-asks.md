# A transaction loses a `currval` when another session first asks for one

- **Found by:** A generated checkout that uses `currval`, in a router's first wave of orders.
- **How it showed:** `currval` got `0A000` for a value that its own transaction had drawn.
- **Cause:** Once a user is known to ask, each draw is read back at once, and any earlier one is given up. That could begin between two statements of one transaction.
- **Fix:** A session first reads back what it has drawn so far. A deferred draw gave earlier ones up in the same way, and those can now be read back too.
- **Test:** `test/finds/hot/currval-is-lost-when-another-session-first-asks.py` and `first-currval-is-lost-behind-a-deferred-insert.py`.
