# `ALTER SYSTEM` changed recovery settings

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** A node promoted itself on an old log, and the store stayed down.
- **Cause.** `postgresql.auto.conf` outranks the file that the supervisor writes.
- **Fix.** The supervisor removes those settings from it before each start and each change of stream, by the rule that judges the cluster file.
- **Test.** `test/finds/stores/alter-system-changes-recovery-settings.py`, which fails at 4c74281.
- **Cost.** None.
- **What failed.** The command line would outrank it, but `primary_conninfo` must change without a restart.
