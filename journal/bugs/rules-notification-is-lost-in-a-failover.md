# A rule's notification was lost in a failover

- **Found by:** A tester of [the change](../listeners.md) that lets listeners outlast a quiet store.
- **Showed as:** A listener neither heard a rule's `NOTIFY` nor was ended.
- **Cause:** No plan showed it, so its store passed for quiet. Nor does one show a `pg_notify` in a domain's check, or in a new column's default.
- **Fix:** A rule's is in the plan. No store is quiet while a cast or a domain may notify, and `ALTER TABLE` with such a call records it in every store.
- **Cost:** None.
- **Test:** `test/finds/core/rules-notification-is-lost-in-a-failover.py`, and `user/listener-outlasts-only-a-store-that-never-notified.py`
