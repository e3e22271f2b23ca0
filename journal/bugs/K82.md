# Checkouts got 0A000 for a group that had moved (K82)

- **Found by:** `shop chaos`, once.
- **How it showed:** Three checkouts were refused for good, where they should have been told to try again.
- **Cause:** A flip waits for no router that has lost its lease. An open transaction there then moved on to the new view, and kept the old store for the group that
  it had entered.
- **Fix:** A transaction whose group has left the store that it entered gets `40001`. That had no test.
- **Test:** "a group moves from under a transaction" in `TestTransactionsMeetChangesInTheStores`, which gets `0A000` without it. A first try with a deferred order
  passed either way, since its view never moved on.
