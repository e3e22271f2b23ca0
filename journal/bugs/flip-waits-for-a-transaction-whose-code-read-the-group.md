# A flip waits for a transaction whose code read the group

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** A flip backs off for as long as an open transaction has called a function that writes another table and only reads the moving group.
- **Cause:** `requireTogether` enters each moving group that the statement reads as its writer, until the commit.
- **Fix:** The transaction leaves such a group when the statement ends.
- **Test:** `test/finds/routines/flip-waits-for-a-transaction-whose-code-read-the-group.py`.
