# A direct read of a sequence was stale until the flip returned

- **Found by:** a reading of the code, by a model, and then reproduced.
- **Showed as:** the old store gave its last value or the end of its range, also in `pg_sequences`, after the new owner had drawn.
- **Cause:** a sequence got its read guard only after the flip.
- **Fix:** it has the guard while its group is moving, as a table does. From the fence on that refuses direct clients, and the hand-over ends those that have read it and are still open.
- **What failed:** at first the guard was in cleave's schema, and a `pg_dump` from mid-move gave an error when it was restored. `tools/dump-from-before-the-flip-restores-unwritable.py` now has a sequence.
- **Test:** `test/finds/moves/direct-copy-is-stale-until-the-flip-returns.py`.
- **Cost:** such a read also gets `CL001` in a stall that backs off.
