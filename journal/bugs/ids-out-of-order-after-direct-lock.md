# Ids showed out of order after a lock that no router reported

- **Found by:** The project's own records (K10 and K11).
- **How it showed:** A checkout is shown an id after its deferred update. A rival locks the row, leaves it unchanged, draws a later id and commits
  first. A reader that pages by id misses a row.
- **Cause:** Only the rival's router told the queue of such a lock. A direct client has none. A deferred trigger locked after the report, and a procedure
  committed before it. And a router reports only the tables that it has heard to be deferred.
- **Fix:** Each scout, batch and holder reads the row's `xmax` as it locks it, and the queue knows the id that the last of them has left there. Any other id passes
  the row's tickets. In a table that a foreign key refers to, it does so only if a committing procedure or a deferred trigger that may lock such rows has been at work since.
  At first other tables had such a list too, with direct clients and routers that had not heard. It lacked background workers, and statements older than the table's heat, and is deleted.
- **Left open, and [since closed](ids-out-of-order-after-direct-lock-of-a-parent.md):** A direct client, a background worker, or a router that has not heard, in a table that a foreign key refers to. The key's check leaves its own id, SQL shows no lock's mode, and the check
  overwrites a rival's trace. Counting those too was built: `SELECT 1` from a direct client beside inserts into carts then failed 349 orders of 425.
- **Also undone:** Firing a trigger that locks ahead of the report. It could then defer no constraint, and stored other totals. The same outside test found both.
- **Other options:** Counting only strangers who drew from the ticket's sequences needs no list of outsiders, but ordinary holders do both. Asking for that and for a busy direct client too
  was not built: a monitor's query would still fail orders in any sale that has carts and a few holders. A report of every lock,
  deferred or not, would cost each job queue two round trips. A standing share lock would keep all traces in multixacts, and block every `FOR UPDATE`.
- **Test:** `test/finds/hot/ids-out-of-order-after-direct-lock.py`, and `ids-out-of-order-after-unreported-lock.py`, whose ten cases all failed before. For the two mistakes,
  `sale-fails-beside-cart-inserts-and-direct-reader.py` and `test/finds/sql/deferred-trigger-that-locks-fires-in-another-order.py`.
- **Cost:** For a table that a key refers to, the queue reads the store's list of locks ten times a second, and whenever it finds a stranger's id. When each scout did, a sale on
  busy cores ran a third slower. In any other table, a locker that does not queue passes the open tickets even if it writes nothing. A procedure that commits and may lock rows takes three more round trips.
- **Not seen:** A rival that locks, writes and commits between the read of `xmax` and the lock. Those are two steps of one statement for one row, and no SQL runs between them, so no test
  can widen that gap. Every lock overwrites the `xmax` that was there, so it is now the rival that is kept from committing in between.
