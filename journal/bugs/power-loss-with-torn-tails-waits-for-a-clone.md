# After a loss of power, a store waits for a clone

- **Found by:** A review of the fixes for bad sectors, which had caused it. It was never released.
- **Showed as:** Two standbys with torn tails were both cloned, and nothing was served meanwhile.
- **Cause:** [Any gap](rewind-misses-pages-beyond-a-bad-sector.md) called for a clone.
- **Fix:** A standby streams on, unless it has forked or its control file says that its tables are ahead.
- **Cost:** None.
- **Test:** `test/finds/core/power-loss-with-torn-tails-waits-for-a-clone.py`
