# A forged `cleave.relay` hid a write from a move

- **Found by** forging each of cleave's settings, by a model.
- **How it showed.** A role that may set `session_replication_role` also set `cleave.relay` in a `DO` block. Its acknowledged insert was gone after the flip.
- **Cause.** The condition of the capture's triggers for the replica role trusted the setting alone.
- **Fix.** It also demands that the session's user is a superuser, as the relay's is.
- **Cost.** A cached look-up for each row that the relay writes to a captured table. An upgrade rewrites the condition in `pg_trigger`, and holds no writer.
- **Test.** `access/forged-settings-give-a-role-nothing.py`.
