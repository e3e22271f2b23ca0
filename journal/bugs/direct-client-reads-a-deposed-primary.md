# A direct client reads a deposed primary

- **Found by:** a lead of an outside test, run by a model.
- **Showed as:** it saw one half of an acknowledged commit in one store, and missed the other.
- **Cause:** only a router holds a lease.
- **Not fixed:** see [why](../losses.md#a-direct-client-of-a-deposed-primary).
- **Test:** `test/finds/record/direct-client-reads-a-deposed-primary.py`, which is expected to fail.
