# A reader was said to have all after its slot was lost

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** it lacked 100 of 101 rows.
- **Cause:** a slot that was gone counted as read. The script had come to pass only because a slot that was never read now outlasts a failover.
- **Fix:** only a position that was seen confirmed counts. A slot that is gone or new after a failover, or has lost its log, is an error until `--forget`. One that was dropped on purpose is reported as that.
- **Test:** `test/finds/clients/feed-said-to-be-whole-after-old-store-fails-over.py`, and `clients/carried-feed-is-whole-or-said-to-be-lost.py`, which has each kind of slot.
