# Move breaks a recorded batch job

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A `DO` block that commits got `2D000` from the start of a move.
- **Cause:** A statement on one table was not recorded.
- **Fix:** One that may commit is, and blocks a move that cuts a key which it checks or sets off.
- **What failed:** The first fix went by the table's keys. An outside test showed that it blocked backfills and purges that work (`operator/check-blocks-a-batch-job-that-works.py`).
- **Test:** `operator/move-breaks-a-recorded-batch-job.py`
- **Cost:** None.
