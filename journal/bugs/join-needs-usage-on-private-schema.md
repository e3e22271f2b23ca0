# A join needed USAGE of a private schema

- **Found by** an outside test of access, run by a model.
- **How it showed.** "permission denied for schema", for a view's function or a column's enum.
- **Cause.** The router's own SQL named them, and was parsed as the caller.
- **Fix.** Such a column takes its type from its table's row type. Such a view is parsed as its owner, and the caller's `EXECUTE` privileges are checked apart. With `security_invoker` it is refused.
- **Test.** `test/finds/access/join-needs-usage-on-private-schema.py`.
- **Cost.** A filter with a value of such a type narrows nothing.
