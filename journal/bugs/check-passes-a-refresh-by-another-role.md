# Only its owner could refresh a view over two stores

- **Found by:** An outside test as a new user, run by a model.
- **How it showed:** `cleave check` passed a superuser's `REFRESH`, which got `0A000` after the flip.
- **Cause:** The query ran as the caller, so any caller but the owner was refused.
- **Fix:** The router takes the owner's role for it, in every store. `check` still cannot tell who sends [one that is refused](refresh-across-stores-runs-as-the-admin.md), and names the condition.
- **Test:** `test/finds/user/check-passes-a-refresh-by-another-role.py` and `moves/refresh-across-stores-runs-as-the-owner.py`.
