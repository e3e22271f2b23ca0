# Foreign keys stay off after removal

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After the removal the database took orphans for good.
- **Cause:** The runbook's guard looked only at the pairing, which ends first. PostgreSQL's own triggers are switched on last.
- **Fix:** The guard also refuses while the first store lists a leftover or a stand-in, and `cleave status` warns of a leftover.
- **Test:** `test/finds/operator/foreign-keys-stay-off-after-removal.py`.
- **Cost:** None.
