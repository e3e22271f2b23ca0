# An earlier setting won after COMMIT

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A session kept the tenant that it had set first.
- **Cause.** The participants' settings were merged in their order, not the statements'.
- **Fix.** The log says where each change was made, and the last that has lasted wins.
- **Test.** `test/finds/clients/earlier-setting-wins-after-commit.py`, and "last setting" in `TestSessionsKeepTheirOwnState`.
- **Also.** One case cannot be told apart afterwards: a function that sets a setting locally back to its value from before the transaction, after a lasting change in another store, is taken to have done so for good. Giving followers a marker value would only move the doubt.
