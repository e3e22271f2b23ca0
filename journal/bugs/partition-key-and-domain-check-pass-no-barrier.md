# A partition's key and a domain's check passed no barrier

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** False `23503` and `23514`.
- **Cause:** The barrier followed only the root table's keys, and no cast or domain.
- **Fix:** It follows partitions' keys. The tables that any cast or domain's check reads count as read by every statement. A `FETCH` whose cursor
  calls functions passes it too.
- **Test:** `test/finds/record/partition-key-and-domain-check-pass-no-barrier.py`
- **Cost:** In a schema with such a check, statements take no shortcut.
