# A parameter lost its enum or `citext` type in a join

- **Found by** an outside test of the core, run by a model.
- **How it showed.** Its second use compared it as text, so rows were missed and an `UPDATE` stored a wrong value.
- **Cause.** The filter that gave it its type had gone to a fetch, and the home was told only built-in types.
- **Fix.** The final statement casts each such parameter.
- **Test.** `test/finds/sql/parameter-loses-its-enum-type-in-a-join.py`.
- **Cost.** None.
