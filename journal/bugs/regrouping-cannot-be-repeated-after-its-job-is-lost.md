# A regrouping could not be repeated after its job was lost

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `group create --move` was refused for good after the control members lost their data.
- **Cause:** It only carried on a job that existed.
- **Fix:** It makes the job anew, ends it where the tables are, and starts again from there.
- **Test:** `teams/regrouping-cannot-be-repeated-after-its-job-is-lost.py`.
- **Cost:** The tables may be copied twice.
