# Move hangs after control data loss

- **Found by:** An outside test of the stores, run by a model.
- **How it showed:** The repeated `move` never returned.
- **Cause:** A new etcd counts revisions from 1, and a mover ignored a job whose revision was not above the one that it remembered.
- **Fix:** When a watch shows another job than the one that a mover knows, the mover reads the job, and believes that answer whatever its revision.
- **Test:** `test/finds/stores/move-hangs-after-control-data-loss.py`.
- **Cost:** None.
