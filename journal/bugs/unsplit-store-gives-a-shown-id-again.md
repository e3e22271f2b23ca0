# Before any move, a failover gave a shown id again

- **Found by:** a lead of an outside test, run by a model.
- **Showed as:** ids that an open transaction had been shown came again from the next primary.
- **Cause:** the wait for them began with the second store, since one PostgreSQL does the same. But the promise names no such condition, and a router's client outlasts the failover.
- **Fix:** it also applies if the first store has several nodes.
- **Cost:** [that wait](../bounds.md), from the start.
- **Test:** `test/finds/record/unsplit-store-gives-a-shown-id-again.py`.
