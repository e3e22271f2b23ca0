# Relay stuck by column added to row type

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** The relay stopped for good with "malformed record literal". With one column dropped and another added, old values landed in the
  new column.
- **Cause:** A table's layout did not cover the fields of its columns' types, so rows in the outbox outlived their meaning.
- **Fix:** The layout has a digest of every composite type within a column. When it changes for a column that the outbox prints, the table is read
  again.
- **Test:** `test/finds/moves/relay-stuck-by-column-added-to-row-type.py`, and `TestABacklogCrossesChangesOfItsTypes`.
- **Cost:** Such a change copies the table again.
