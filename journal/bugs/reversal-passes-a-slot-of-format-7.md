# A reversal did not wait for a slot that was carried before the upgrade

- **Found by:** a reading of the code, by a model.
- **Would show as:** [a subscriber that skips the group's changes](quick-reversal-loses-the-subscribers-rows.md).
- **Cause:** store format 7 did not note where a carried slot began, so it never counted as unread.
- **Fix:** the upgrade takes its present position for its start.
- **Test:** `TestASlotThatFormat7CarriedCountsAsUnread`. No whole cluster was upgraded with such a slot.
- **Cost:** the next flip with `--carry-feeds` waits until that slot's reader has connected or read on.
