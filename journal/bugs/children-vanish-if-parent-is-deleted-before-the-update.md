# Children vanish if parent is deleted before the update

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A query found none of a parent's children.
- **Cause:** Several shortcuts take it that no stored row refers to a pending one. Under a deferrable key, those of a deleted parent do.
- **Fix:** A transaction that may have taken such a parent defers nothing more. That covers queries, unique keys, claims and savepoints at once.
- **Cost:** That order is a holder.
- **Test:** `test/finds/hot/children-vanish-if-parent-is-deleted-before-the-update.py`.
