# A join saw two procedures out of order

- **Found by:** A reading of the code, by a model.
- **Showed as:** One answer in a hundred had a commit of one store and lacked an earlier one of another, while a procedure was committing in each.
- **Cause:** A procedure's commits pass no gate, and a cut allowed for that only within one store.
- **Fix:** A cut reads the procedures' virtual transaction ids before and after its snapshots, and stands only if those of at most one store have
  changed. A procedure that commits every millisecond would never allow that, so the cut first stops it with a `SHARE` lock on a table that it is
  writing. Making each such commit pass the gate was looked for, and PostgreSQL has no hook for it: `ON COMMIT DELETE ROWS` acts only in a transaction
  that has used a temporary table.
- **Test:** `test/finds/core/join-sees-two-procedures-out-of-order.py`
- **Cost:** One more function call as a gate closes. Beside two such procedures, a join took 50 ms where it took 7, and each try may hold up a table's
  writers for 40 ms.
