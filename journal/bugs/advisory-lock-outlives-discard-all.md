# An advisory lock outlived DISCARD ALL

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** A rival's try failed after it.
- **Cause.** The pinned connection was only closed.
- **Fix.** Its locks and temporary tables are given up first.
- **Test.** `test/finds/drivers/advisory-lock-outlives-discard-all.py`.
