# Keyless rows doubled by type change

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** An updated row was doubled and a deleted one came back.
- **Cause:** The outbox holds such a table's rows as text. After the change of type the follower's rows printed differently, so the old images matched
  nothing.
- **Fix:** The table is read again when a column that the outbox prints changes its type, or the fields of a composite type within it
  (`cleave.reprinted`).
- **Test:** `test/finds/moves/keyless-rows-doubled-by-type-change.py`.
- **Cost:** Such a change copies the table again.
