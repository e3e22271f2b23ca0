# Logical messages left the feed at a flip

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** `pg_logical_emit_message` wrote to the new owner's log, where nobody read.
- **Cause:** the router did not know the function.
- **Fix:** it runs in the first store, as large objects do, and `cleave check` blocks a table whose own code calls it.
- **Test:** `test/finds/clients/outbox-messages-leave-the-feed-at-a-flip.py`.
- **Cost:** such a transaction commits in two stores.
