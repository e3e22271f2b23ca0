# A node with a bad sector in its log votes for less than it has acknowledged

- **Found by:** An outside test of the core.
- **Showed as:** The primary's PostgreSQL crashed, and it elected a lagging standby while the other was paused. Acknowledged rows were gone for good.
- **Cause:** A seal ends at the first bad record. That counted as damage only if it came before the checkpoint.
- **Fix:** The supervisor remembers the end of the last record that it has seen on disk, and looks for whole records past the end. A crash of PostgreSQL leaves those only in the last page, which we first overlooked, so a further page must follow. With either sign the disk counts as empty, so the node loses its vote and is cloned. The second sign counts only once the node has worked, since a loss of power leaves such gaps in every node at once.
- **Cost:** A seal reads up to 128 more pages. A store of one node stops until its supervisor is restarted, which accepts the loss. Damage to the very last page, within 100 ms of a crash, is still taken for a torn end.
- **Test:** `test/finds/core/node-whose-log-has-a-bad-sector-keeps-its-vote.py`, `TestAGapIsToldFromATornEnd`
