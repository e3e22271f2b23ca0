# An unlogged sequence was blank just after a promotion

- **Found by:** a reading of [the last fix](unlogged-sequence-in-doubt-cannot-be-read.md), by a model, and then reproduced.
- **Showed as:** `bad magic number in sequence`, for a client that was waiting on the standby.
- **Cause:** the repair came only after PostgreSQL had begun to take writes.
- **Fix:** a standby's supervisor writes the page into the init fork, every 2 s and once more before a promotion, which then copies it. The later repair stays, for a standby that takes no connections or whose replay stands still.
  PostgreSQL has since mended this itself ("Fix unlogged sequence corruption after standby promotion", June 2026), but 15.18 lacks that.
- **Test:** `test/finds/stores/unlogged-sequence-is-blank-just-after-a-promotion.py`.
- **Cost:** a standby lists its data directory every 2 s, and once more in a failover.
