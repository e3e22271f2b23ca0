# A crash under load is taken for a damaged log

- **Found by:** A review of the fixes for bad sectors, which had caused it. It was never released.
- **Showed as:** A sound store of one node stayed down after its PostgreSQL was killed.
- **Cause:** PostgreSQL writes its last page whole, with room for records that are yet to be copied in. That looked like [a gap](node-whose-log-has-a-bad-sector-keeps-its-vote.md).
- **Fix:** A gap counts only if a further page follows.
- **Cost:** None.
- **Test:** `test/finds/core/crash-under-load-is-taken-for-a-damaged-log.py`
