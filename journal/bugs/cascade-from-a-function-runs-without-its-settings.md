# A cascade ran under the settings of its statement's end

- **Found by** an outside test of the core, run by a model.
- **How it showed.** A child's trigger missed the `SET` clause of the function that had deleted the parent, and wrote another schema's table. A later `session_replication_role = replica` left orphans. A trigger also took the session's temporary table for missing.
- **Cause.** A router cascades once the client's statement has ended, and carried only the remover's role.
- **Fix.** Under a statement that calls functions, each removal records the built-in settings that matter and the custom ones that stored code names. Its action runs under those.
  A name that the trigger computes is not among them. A look for a temporary table is refused, as in a client's statement.
- **Test.** `cascade-from-a-function-runs-without-its-settings.py`, `cascade-before-replica-role-leaves-orphans.py` and `cascades-trigger-can-tell-that-it-runs-apart.py` in `test/finds/sql`.
- **Cost.** About 400 bytes for each parent that such a statement removes.
- **What the fix broke.** An outside test, run by a model, found that a child's `AFTER` trigger then missed what the parent's had set (`cascades-after-trigger-misses-the-parents-setting.py`). The record now counts only where a function removes the parent. By reading, the same is left there.
