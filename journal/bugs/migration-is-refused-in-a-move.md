# A migration was refused while its group was moving or reversible

- **Found by:** Medusa's upgrade, of which one migration in 43 failed.
- **Cause:** The follower ran each statement on rows that lacked the transaction's own `UPDATE`, or would have given them other values.
- **Fix:** [The copy gives way](../migrations-in-a-move.md).
- **Test:** `test/finds/moves/migration-is-refused-in-a-move.py`.
