# A new extension stopped backups between major versions

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** The newer one had a function more, with a grant.
- **Cause:** [A fix](reconcile-forgives-a-revoke-on-an-extensions-function.md) took that for drift.
- **Fix:** Only the objects that both stores have are compared.
- **Test:** `tools/create-extension-across-versions-stops-backups.py`.
- **Cost:** None.
