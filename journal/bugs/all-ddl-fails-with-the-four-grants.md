# All DDL failed with the four documented grants

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** With a view and a group, every DDL statement through a router got 42501.
- **Cause.** Each ended by giving the view's owner a function for joins between stores, which takes a superuser.
- **Fix.** `cleave.provide_readers` does nothing until cleave's user is a superuser. No join needs those functions before a move, which takes a superuser and makes them.
- **Test.** `test/finds/operator/all-ddl-fails-with-the-four-grants.py`, which fails at 4c74281.
- **Cost.** None.
