# A revoked txid_current worked beside a moved table

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A role with no right to it got the id.
- **Cause:** cleave's function of that name was open to all.
- **Fix:** It names the built-in one too, so PostgreSQL checks the right.
- **Test:** `access/revoked-txid-current-works-beside-a-moved-table.py`.
- **Cost:** None.
