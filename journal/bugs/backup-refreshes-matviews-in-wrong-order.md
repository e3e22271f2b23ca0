# A backup refreshed materialized views in the wrong order

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The restore failed at its end.
- **Cause.** They were ordered by OID.
- **Fix.** The script refreshes all of them in a loop, and tries again each that found another empty. That also covers reads through functions, which the catalog does not show.
- **Test.** `test/finds/operator/backup-refreshes-matviews-in-wrong-order.py`, which fails at 4c74281.
- **Cost.** None.
