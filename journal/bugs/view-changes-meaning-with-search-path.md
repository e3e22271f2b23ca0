# A view changed its meaning with the search_path

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `citext` was compared as `text` under `USING`.
- **Cause.** PostgreSQL prints some forms without their operator's schema, and the text was parsed under the caller's path.
- **Fix.** The refusal that views read as their owner had now covers every view, if the path lacks the schema of such a type's `=`.
- **Test.** `test/finds/sql/view-changes-meaning-with-search-path.py`.
- **Cost.** Those reads get 0A000.
