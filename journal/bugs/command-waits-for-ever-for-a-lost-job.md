# Command waits for ever for a lost job

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A waiting `move` never ended after the control members had lost their data.
- **Cause:** It kept its old copy of the job.
- **Fix:** It fails, and says what to run.
- **Test:** `operator/command-waits-for-ever-for-a-lost-job.py`
- **Cost:** None.
