# An old primary's push died in a confirmed segment

- **Found by:** A reading of [an earlier fix](old-push-wakes-in-its-successors-draft.md), by a model.
- **How it showed:** The restore of a confirmed point ended before its target.
- **Cause:** The old push had the draft open that its successor wrote and renamed. It later wrote a part of another ciphertext there.
- **Fix:** With a cipher, a segment of an earlier term first gets [a spare copy](../one-holder.md#a-segment-with-two-writers), which a restore prefers. pgBackRest's own copy can still be spoiled, and `verify` then says so.
- **Test:** `operator/old-push-dies-in-a-confirmed-segment.py`.
