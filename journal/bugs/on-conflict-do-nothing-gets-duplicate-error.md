# On conflict do nothing gets duplicate error

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** It got `23505`. A `PREPARE` that the client was told had been skipped had run.
- **Cause:** An insert that runs after all has no `ON CONFLICT`, and its error was passed on as its own. Answers were taken back past statements that
  no rollback undoes.
- **Fix:** That error is now `40001`. `PREPARE`, `DEALLOCATE`, `RELEASE` and a named Parse make the answers before them final.
- **Test:** `test/finds/hot/on-conflict-do-nothing-gets-duplicate-error.py`.
- **Cost:** None.
