# A repeated poll lost a slot's events

- **Found by:** an outside test, run by a model.
- **Showed as:** a statement that filed a slot's changes succeeded, and they were neither in its table nor in the slot. A failover likewise repeated a trigger's `dblink_exec`.
- **Cause:** the router runs a statement again after a rollback, which gives a slot nothing back.
- **Fix:** [only what is known to roll back is repeated](../second-runs.md#work-outside-the-transaction). Any other statement gets `40001`, which names the function.
- **Cost:** such a statement takes no shortcut, and its client sees a failover.
- **Test:** `test/finds/clients/repeated-poll-loses-a-slots-events.py`, `clients/failover-repeats-a-call-outside.py`, and `outside_test.go` in `internal/sql/analyze`.
