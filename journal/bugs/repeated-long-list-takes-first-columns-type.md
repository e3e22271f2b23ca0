# A repeated long list took the first column's type

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A `citext` column was compared as `text`.
- **Cause.** Lists of equal text shared one parameter.
- **Fix.** Each list of constants without casts has its own.
- **Test.** `test/finds/sql/repeated-long-list-takes-first-columns-type.py`.
- **Cost.** None.
