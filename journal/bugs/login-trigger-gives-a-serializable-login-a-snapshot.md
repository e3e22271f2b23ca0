# The login trigger gives a serializable login a snapshot

- **Found by:** a second reading of [the refusal of direct readers](../readers-of-feeds.md#refusing-a-direct-reader), by a model.
- **Showed as:** a direct client whose default is `SERIALIZABLE` cannot log in to a standby, and a `DEFERRABLE` one waits at its login. Before, only its first query did so.
- **Cause:** PostgreSQL takes a snapshot before it calls any login trigger, so the function cannot avoid that.
- **Not chosen:** to drop the trigger while some role has such a default. Any role can give itself one, and would so let every direct reader in to lose its slot.
- **Fixed beside it:** the trigger did not fire for a reader with `session_replication_role = replica`. And a quote within an unquoted publication's name was taken to open a quoted one, so that reader got no new slot at a flip.
- **Test:** `test/finds/clients/login-trigger-gives-a-serializable-login-a-snapshot.py`, which is expected to fail.
