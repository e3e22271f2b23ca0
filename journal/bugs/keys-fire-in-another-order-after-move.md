# Keys fired in another order after a move

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A `DELETE` that got `23503` before a move succeeded after it, and cascaded.
- **Cause:** PostgreSQL fires keys by their triggers' names, so OID 100,000 comes before 99,999. Seeding, backups and routers went by the number.
- **Fix:** They compare the OIDs as text.
- **Test:** `test/finds/tools/keys-fire-in-another-order-after-move.py`.
- **Cost:** None.
- **What it left:** [A key that is added after seeding](added-key-fires-in-another-order.md), since fixed.
