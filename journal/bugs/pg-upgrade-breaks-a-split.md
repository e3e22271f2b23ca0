# pg_upgrade broke a split

- **Found by:** An outside test of the operator's tools, run by a model. It wrote four scripts: `upgrade-is-refused-for-good-after-pg-upgrade`, `dump-silently-lacks-rows-after-pg-upgrade`, `writes-fail-after-pg-upgrade-in-move` and `pg-upgrade-fails-after-split`.
- **How it showed:** After `pg_upgrade` of an adopted database and a later flip, `pg_dump` there exited 0 without the moved rows. After one in mid-move, writes to a table with a key between stores got `0A000` for good.
  After a flip it failed, with advice meant for `pg_dump`. And cleave's own upgrade then failed for lack of the seal.
- **Cause:** `pg_upgrade` carries nothing that is on a system catalog, as the seal against dumps is, and makes each key's own triggers anew. It also drops suspended indexes.
- **Fix:** Each move puts the seal back. `pg_upgrade` is refused, at its dump of the old server, unless the store is the first, owns every group and has no move under way. The manual says so.
- **Test:** `test/finds/tools/pg-upgrade-breaks-a-split.py`, and `upgrade-is-refused-for-good-after-pg-upgrade.py` beside it.
- **Cost:** The first store of a split database cannot be upgraded in place until the groups are back in it. Mending all that `pg_upgrade` loses was not tried.
