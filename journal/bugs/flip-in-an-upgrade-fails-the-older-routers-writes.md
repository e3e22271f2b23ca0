# A flip in an upgrade fails the older routers' writes

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** `check` and `flip` passed in mid-upgrade, and routers of format 11 then refused each insert that fires a spanning `BEFORE` trigger.
- **Cause:** `check` judges by what routers of its own version can run.
- **Fix:** While routers of the last format serve, any code that would span stores blocks the move and the flip.
- **Test:** `test/finds/operator/flip-in-an-upgrade-fails-the-older-routers-writes.py`.
