# A standby never gets past a bad sector of the primary's log

- **Found by:** An outside test of the core.
- **Showed as:** It asked for the same record for good, and the store stopped when either other node did.
- **Cause:** A standby was cloned only if the primary had removed the segment, which its own slot prevented.
- **Fix:** One whose log has had the same gap for 8 s, in what it has received, is cloned. At first any gap counted, so a torn standby was cloned if its recovery took that long.
- **Cost:** Each standby reads the end of its log every 2 s.
- **Test:** `test/finds/core/standby-never-gets-past-a-bad-sector-of-the-primarys-log.py`, `test/finds/core/torn-standby-that-recovers-slowly-is-cloned.py`
