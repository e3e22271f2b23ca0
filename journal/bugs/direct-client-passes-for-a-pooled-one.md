# A direct client passed for a pooled connection (N39)

- **Found by** reading the project's own records.
- **How it showed.** A direct login with `-c cleave.pooled=on` escaped a login trigger that spares pooled connections.
- **Cause.** Any client can give a custom setting.
- **Fix.** A login trigger of cleave's fires first, and turns the setting off unless the login has a pass. That is a random value, on whose digest a connection of cleave's holds a lock until the login ends.
- **Test.** `test/finds/access/direct-client-passes-for-a-pooled-one.py`, which also tries a used pass.
- **Cost.** Three round trips for each new pooled connection, where the application has a login trigger.
- **Rejected.** A lasting secret, which a client can read on its pooled connection. A trigger in every store: each login would take a snapshot, which fails on a standby under a default of `SERIALIZABLE`. So it is made with the first function that names the setting.
