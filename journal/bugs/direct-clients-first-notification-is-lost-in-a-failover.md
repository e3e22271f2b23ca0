# A direct client's first notification is lost in a failover

- **Found by:** the author of [the change that caused it](../listeners.md).
- **Showed as:** A listener gets only a warning, where its session used to end.
- **Cause:** Listeners outlast the failover of a store that has never notified, and nothing records a direct client's first notification.
- **Fix:** **Open.** The options are in that entry. We kept the change, since every failover used to end every listener, and a node admits no direct client from another machine by default.
- **Cost:** None.
- **Test:** `core/direct-clients-first-notification-is-lost-in-a-failover.py`, which is expected to fail
