# Keyless rows relayed to wrong table after swap

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** After a reversal, acknowledged rows were in the other table.
- **Cause:** The relay paired the source's tables as of its snapshot with the target's as of now, by name. A piece with a key noticed when it opened
  the source. One with no key, a delete and a parked change never did.
- **Fix:** After reading both lists, the relay opens each table whose record has changed since or is being changed, in both stores. DDL that has
  committed in one store has at least run in the other, so a crosswise pairing is always seen.
- **Test:** `test/finds/moves/keyless-rows-relayed-to-wrong-table-after-swap.py`.
- **Cost:** Two queries whenever the relay reads the schema.
