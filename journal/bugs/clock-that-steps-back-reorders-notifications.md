# A step of a store's clock reorders notifications (open in part)

- **Found by:** An outside test.
- **Showed as:** One client notified in two stores while a listener's router was paused, and one store's clock was then set back. The listener heard them in the opposite order.
- **Cause:** A commit is stamped by its store's wall clock, and the router corrects that by the offset that it finds later.
- **Fix:** A stamp that lies in the store's future is from before a step, and keeps the earlier offset. That covers a step back that is longer than the router is behind.
- **What failed:** The same for a step forward, or a short one. A commit just before such a step and an earlier one just after it have the same stamp, and SQL has no monotonic clock. The committing router's clock would order only its own commits.
- **Test:** `TestAStampOutlastsAStepBackOfItsClock`, and `test/finds/core/clock-that-steps-back-reorders-notifications.py`, whose step forward is expected to fail
