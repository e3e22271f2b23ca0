# A view was refused after a membership was revoked

- **Found by** an outside test of access, run by a model.
- **How it showed.** 42501 for a minute, from a view that the role could still read.
- **Cause.** The plan remembered that the role could read the view's tables itself.
- **Fix.** Each run checks that again, and plans anew. Any 42501 also drops the plan.
- **Test.** `test/finds/access/view-refused-after-membership-is-revoked.py`.
- **Cost.** One small query for each such view.
