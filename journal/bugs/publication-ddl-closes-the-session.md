# DDL on a publication closed the session

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The statement was applied, and the session then ended with `57P02`.
- **Cause.** The statement's connection was closed, and the session's settings were then read from it.
- **Fix.** It went with [making the commit a step of its own](../commit-step.md), in 475ae00, and had no change of its own.
- **Test.** `test/finds/operator/publication-ddl-closes-the-session.py`, which fails at 4c74281.
- **Cost.** None.
