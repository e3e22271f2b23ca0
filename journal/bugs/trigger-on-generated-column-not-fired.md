# Trigger on generated column not fired

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** Its ledger rows were missing, and its guard let stock go to -43.
- **Cause:** The trigger's columns were compared only with those in `SET`.
- **Fix:** A trigger that lists a generated column may fire, and so is an obstacle.
- **Test:** `test/finds/hot/trigger-on-generated-column-not-fired.py`.
- **Cost:** None.
