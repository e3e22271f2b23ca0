# A definition that read the time compared `citext` as `text`

- **Found by:** A reading of the code, by a model.
- **Showed as:** A move failed as it seeded its store, if a view, check, policy or function had both `now()` and `USING`, `IS DISTINCT FROM`, `NULLIF`
  or a simple `CASE` on an extension's type.
- **Cause:** Every store but the first defines such an object again, to call `cleave.now()`. It did so from its printed form, with no schema on the
  path, which is [the same mistake](moved-views-and-checks-compare-citext-as-text.md) as seeding made.
- **Fix:** The definition runs with the schemas of its operators on the path, and is refused unless it then depends on the same operators and
  functions.
- **Test:** `test/finds/sql/moved-views-and-checks-compare-citext-as-text.py`
- **Cost:** Two readings of `pg_depend` for each such definition.
