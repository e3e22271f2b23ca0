# Paused router blocks hot row

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** It waited as long as the pause.
- **Cause:** The queue did drop the silent router's grant, and its scout then found the row locked. But a coordinator ends a silent router's
  transactions only if someone waits for them, and that wait did not count.
- **Fix:** `HeldUp` counts whoever waits for a row that a scout has found locked.
- **Test:** `test/finds/hot/paused-router-blocks-hot-row.py`.
- **Cost:** None.
