# An extension's table with an owner stopped every move

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** Seeding found drift.
- **Cause:** `pg_dump` carries such an owner as a grant, and [the comparison](reconcile-forgives-a-revoke-on-an-extensions-function.md) left an owner's privileges out.
- **Fix:** Seeding carries the owner, and the comparison counts its privileges.
- **Test:** `access/extensions-table-with-an-owner-stops-every-move.py`.
- **Cost:** None.
