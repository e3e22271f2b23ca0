# A cursor across stores kept the settings of its DECLARE

- **Found by** an outside test of SQL across stores, run by a model, as a lead.
- **How it showed.** After `DECLARE` and `SET`, the first `FETCH` gave the rows of the old time zone or tenant.
- **Cause.** The other stores' rows are fetched at `DECLARE`, and PostgreSQL reads none before the first `FETCH`.
- **Fix.** That `FETCH` gets `0A000` if the role, a format or a custom setting that the query may read was set in between. A later change is let be, since a plan that sorts would not feel it either.
- **Test.** `test/finds/sql/cursor-keeps-the-settings-of-its-declare.py`.
- **What the fix broke.** An outside test, run by a model, found that any dynamic SQL counted as a change (`cursor-is-refused-though-no-setting-changed.py`). What a function has left is now compared by value.
