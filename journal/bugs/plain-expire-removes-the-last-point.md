# pgBackRest's own expiry removed the last point

- **Found by:** A review of the manual, by a model.
- **Showed as:** After a full backup, no point was left.
- **Cause:** It goes by one stanza.
- **Fix:** [A node holds its lock](../expiry.md#pgbackrests-own-commands). That does not reach another machine, so `operator/plain-expire-of-another-machine-removes-the-last-point.py` stays open.
- **Test:** `operator/plain-expire-removes-the-last-point.py`.
