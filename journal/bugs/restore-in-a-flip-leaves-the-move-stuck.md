# A restore to mid-flip left the move stuck

- **Found by:** An outside test, by a model.
- **Showed as:** `move` and `reverse` never ended.
- **Cause:** The new job paired the old owner, whose record still said that it had handed over. Routers rescue only a group with no owner.
- **Fix:** A job that may stand for a lost one concludes that flip first.
- **Test:** `operator/restore-in-a-flip-leaves-the-move-stuck.py`.
