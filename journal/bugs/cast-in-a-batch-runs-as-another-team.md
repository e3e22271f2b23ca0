# Cast in a batch runs as another team

- **Found by:** An outside test of privileges, run by a model.
- **How it showed:** The check of one team's domain ran under another team's login.
- **Cause:** A cast was known by the last name of its type, and a batch runs as its first member.
- **Fix:** [A store resolves each statement](../resolved.md), and only listed objects are deferred.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/access/cast-in-a-batch-runs-as-another-team.py`.
