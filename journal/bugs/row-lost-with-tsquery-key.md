# Row lost with tsquery key

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The row was gone after the flip.
- **Cause:** The relay looks a row up by its key's text. That text read back as another value, and finding nothing counts as a delete.
- **Fix:** `cleave.print_tsquery` prints one with every bracket, from its binary form. A column for which nothing reads back the same blocks the move:
  `seg`, or a `tsquery` or `xml` inside an array of domains, a composite type or the like.
- **Test:** `test/finds/moves/row-lost-with-tsquery-key.py`, and `TestValuesThatPrintLossilyArriveUnchanged`.
- **Cost:** Such columns travel as text.
