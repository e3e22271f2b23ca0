# A cascade's trigger passed policies by code that it did not name

- **Found by** the project's own records, as a suspicion, and then by trying it.
- **How it showed.** The function of a cast, a domain or an index saw rows that another owner hides.
- **Cause.** The cascade runs [with `BYPASSRLS`](cascade-trigger-bypasses-row-security.md), and was refused only for what the router could read of the trigger.
- **Fix.** Where that role has more than the owner, a cascade with a trigger is refused if the database has any code that can run unnamed.
- **Cost.** Those cascades get `0A000` until the trigger is `SECURITY DEFINER`.
- **Test.** `access/cascades-trigger-passes-policies-by-a-cast.py`.
