# A generated value changed with its writer's settings

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** A stored checksum was another after the flip.
- **Cause:** A cast by way of text counts as immutable, and yet goes by `bytea_output` or `extra_float_digits`. The follower computed the value anew.
- **Fix:** The follower takes the owner's values, unless the expression is known to go by no setting and the table has a key.
- **Cost:** Such a table is written by one of the mover's workers at a time.
- **Test:** `test/finds/moves/generated-value-changes-with-its-writers-settings.py` and `TestAnyTableArrivesByteForByte`.
