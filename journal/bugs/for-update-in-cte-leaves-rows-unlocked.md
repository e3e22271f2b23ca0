# FOR UPDATE in a CTE left rows unlocked

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** One seat of five was locked.
- **Cause.** The filters around a CTE narrowed its tables, and the statement was then kept to those rows.
- **Fix.** Nothing outside narrows a subquery that locks rows, or a volatile CTE. Only plain comparisons pass into a `MATERIALIZED` CTE or a `security_barrier` view.
- **Test.** `test/finds/sql/for-update-in-cte-leaves-rows-unlocked.py`; `TestRandomForms`.
- **Cost.** Larger fetches for those forms.
