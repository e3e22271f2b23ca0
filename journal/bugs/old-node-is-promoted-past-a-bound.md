# A node of format 10 could be promoted past a bound

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** an id was shown that no standby's log had, while one of those would not have raised the sequence before it admitted direct clients.
- **Cause:** a primary gave bounds by its own version alone.
- **Fix:** it gives and honours them only while each peer was of this release when it last answered.
- **Cost:** there are no bounds during a rolling upgrade, nor while a peer has not answered since the primary's supervisor started. A node that is taken back to format 10 is noticed within half a second.
- **Test:** `test/finds/core/old-node-is-promoted-past-a-bound.py`.
