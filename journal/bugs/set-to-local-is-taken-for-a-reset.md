# `SET search_path TO local` was taken for a reset

- **Found by** an outside test of clients, run by a model.
- **How it showed.** The start-up value came back, and the next `DELETE` emptied another schema's table.
- **Cause.** A pattern for `SET TIME ZONE LOCAL` went by the last word.
- **Fix.** The parsed statement decides.
- **Test.** `test/finds/sql/set-to-local-is-taken-for-a-reset.py`.
- **Cost.** None.
