# Overlapping booking is answered as inserted

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `INSERT 0 1` and then `40001`, where PostgreSQL 18 gives `23P01`.
- **Cause:** A list named the constraints that are in the way, and lacked temporal keys.
- **Fix:** It names those that are not, and so it does for all else that depends on the table.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/overlapping-booking-is-answered-as-inserted.py`.
