# A child passed a parent that a claim had locked

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** A child committed under `FOR UPDATE`.
- **Cause.** The locked rows were looked for through a row that the statement had since changed.
- **Fix.** Links from a table that the statement writes, or from a view, are not followed.
- **Test.** `test/finds/sql/child-passes-parent-locked-by-a-claim.py`.
- **Cost.** The parent table is then searched whole.
