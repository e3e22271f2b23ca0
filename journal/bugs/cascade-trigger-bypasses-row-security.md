# A cascade's trigger bypassed row security

- **Found by** an outside test of access, run by a model.
- **How it showed.** It ran as a role of cleave's, and saw rows that another owner hides.
- **Cause.** No SQL lifts `FORCE ROW LEVEL SECURITY` for one statement, so such a cascade runs as a role with `BYPASSRLS`.
- **Fix.** The cascade is refused if a trigger that runs as that role reaches another owner's row security, has dynamic SQL, or asks who it is, itself or by a function or default. Refusing every trigger would have stopped the usual `updated_at` one.
- **Test.** `test/finds/access/cascade-trigger-bypasses-row-security.py`.
- **Cost.** Those cascades get 0A000 until the trigger is `SECURITY DEFINER`.
