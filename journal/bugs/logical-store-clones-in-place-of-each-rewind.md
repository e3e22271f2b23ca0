# A store with logical slots was cloned in place of each rewind

- **Found by:** an outside test of operations, run by a model.
- **Showed as:** a crashed primary lost its data, and copied the whole store.
- **Cause:** the replay before a rewind ran under `initdb`'s settings, which allow no logical slot.
- **Fix:** it allows them.
- **Test:** `test/finds/operator/logical-store-clones-in-place-of-each-rewind.py`.
