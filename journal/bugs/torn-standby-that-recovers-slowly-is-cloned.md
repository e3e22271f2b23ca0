# A torn standby that recovers slowly is cloned

- **Found by:** A review of the fixes for bad sectors, which had caused it. It was never released.
- **Showed as:** A store was down for a whole clone after a loss of power, if recovery took 8 s.
- **Cause:** The watch for [a gap of the primary's](standby-never-gets-past-a-bad-sector-of-the-primarys-log.md) also counted the standby's own.
- **Fix:** It counts only a gap in what the standby has received since it started.
- **Cost:** None.
- **Test:** `test/finds/core/torn-standby-that-recovers-slowly-is-cloned.py`
