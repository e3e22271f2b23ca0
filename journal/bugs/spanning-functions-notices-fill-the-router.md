# A spanning function's notices filled the router

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** Two million notices took over 2 GB.
- **Cause:** Nothing counted them.
- **Fix:** Old ones are dropped as they come, and new ones count against the call's 128 MiB.
- **Cost:** Beyond about 250,000 notices, a call gets `54000`.
- **Test:** `test/finds/limits/spanning-functions-notices-fill-the-router.py`.
