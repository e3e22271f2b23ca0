# REVOKE in a DO block failed in the follower

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** XX000, "tuple concurrently updated", on a moving table with a generated column.
- **Cause:** A router had a `GRANT` [take its turn with the relay](revoke-fails-while-generated-columns-are-carried.md) only where it could see the statement coming.
- **Fix:** An event trigger takes that lock at the start of every `GRANT`, `REVOKE` and `DROP OWNED` but cleave's own. The router's part is gone.
- **Test:** `test/finds/fixes/revoke-in-do-block-fails-in-follower.py`.
- **Cost:** None.
