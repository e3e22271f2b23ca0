# Ids showed out of order after a direct lock of a row that a key refers to

- **Found by:** What [an earlier fix](ids-out-of-order-after-direct-lock.md) had left open.
- **How it showed:** A checkout is shown an id after its deferred update. A direct client locks the row, leaves it unchanged, draws a later id and commits
  first. A reader that pages by id misses a row.
- **Cause:** A foreign key's check leaves the same `xmax` as a rival, and overwrites a rival's. So a stranger there counted only if a router had said that its stored code was at work.
  Nor did anything make sure that every router knew of the table before its first ticket.
- **Fix:** The queue sets [a watch](../outsiders.md) before it draws: a mark that every router knows, and a trigger that counts direct inserts into the tables that the ids go to.
  The trigger also waits for a statement that is between a row's `xmax` and its lock, which closes that gap in every table.
- **Mistakes of the fix:** The trigger first counted by `nextval`, which changed a direct client's `lastval()`. It missed an `UPDATE` that draws, and a router's dynamic SQL whose texts show no lock.
  And a failed batch let go of all its advisory locks, so that `check` took it for a direct client.
- **Left for [a later fix](ids-out-of-order-after-direct-draw-for-another-table.md)** (N20): A direct rival that calls `nextval` by itself, and stores the id only in a table that neither a checkout nor a default fills from that sequence.
- **Test:** `test/finds/hot/ids-out-of-order-after-direct-lock-of-a-parent.py`. Eleven of its first thirteen rivals were missed before.
