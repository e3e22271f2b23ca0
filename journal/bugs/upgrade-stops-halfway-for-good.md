# An upgrade stopped halfway for good

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The first store had the new format and the other the old, so neither version could run.
- **Cause.** Each store committed its upgrade by itself.
- **Fix.** The upgrade is tried and rolled back in every other store before the first is changed. The log names the definition that is in the way.
- **Test.** `test/finds/operator/upgrade-stops-halfway-for-good.py`, which fails at 4c74281.
- **Cost.** An upgrade takes about twice as long, and needs every store to be up.
