# A lost move that was repeated with its owner never ended

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** `move`, `reverse` and `finish` hung, and `abort` was refused.
- **Cause:** A move to the present owner was taken for one that had flipped, and so for one that had been set up.
- **Fix:** Every new job goes through the set-up, from the store that owns the group then. Its steps can be repeated.
- **Test:** `teams/lost-move-repeated-with-its-owner-is-stuck.py`.
- **Cost:** None.
