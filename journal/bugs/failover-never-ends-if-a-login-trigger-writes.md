# A failover never ended beside a login trigger that writes

- **Found by:** an outside test, run by a model.
- **Showed as:** on PostgreSQL 18, a store had no primary after one was killed. Each winner gave its term up after 5 s.
- **Cause:** the winner logs in to raise the sequences. The trigger's commit waited for a standby, and the standbys for the promotion. A trigger that raises or sleeps did the same, to routers' own logins too.
- **Fix:** from version 17, cleave's own logins to a managed store begin with `event_triggers` off, and then turn it on. A node knows its version. Any other process learns it from its first login, which still fires the triggers.
- **Not chosen:** `cleave.pooled` for these logins, which spares only a guarded trigger, and which the stores' code takes for a router's pooled connection. `session_replication_role` leaves a trigger that is enabled always.
- **Cost:** one more round trip for each such login. `RESET ALL` would turn the setting off again, so the one place that sends it uses `store.ResetAll`.
- **Test:** `test/finds/core/failover-never-ends-if-a-login-trigger-writes.py` and `core/login-trigger-shuts-cleave-out-of-a-new-primary.py`.
