# Insert with unusable id is answered as done

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `INSERT 0 1` and then `40001`, where PostgreSQL gives `23505` or `2200H`.
- **Cause:** A drawn id was looked for only if it was a whole key, and nobody compared a sequence with its maximum.
- **Fix:** An id is left to the batch only if its column leads a unique index or is in no key, and the next 1,024 values follow by 1, fit and are unused.
- **Cost:** Other ids take a ticket, or the insert runs at once.
- **Test:** `test/finds/hot/insert-with-unusable-id-is-answered-as-done.py`.
