# Xml and tsquery values changed by copy

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** An `xml` value lost its declaration, and a `tsquery` no longer equalled itself. `verify` said equal.
- **Cause:** The copy and the comparison both went through output functions that lose something.
- **Fix:** Each column's layout says what to print in its place (`cleave.printable`): `xml` as text, and a `tsquery` with every bracket. The outbox,
  the copy and the comparison all use that.
- **Test:** `test/finds/moves/xml-and-tsquery-values-changed-by-copy.py`, and `TestValuesThatPrintLossilyArriveUnchanged`.
- **Cost:** Such columns travel as text.
