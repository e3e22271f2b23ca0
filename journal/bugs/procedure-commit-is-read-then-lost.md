# A procedure's commit was read, and then lost

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** With `synchronous_commit = off`, others read a procedure's rows before a standby had them.
- **Cause:** Its own commits used the session's setting.
- **Fix:** The setting is on while it runs, and a procedure that names it in a `SET` or `set_config` is refused.
- **Test:** `test/finds/stores/procedure-commit-is-read-then-lost.py`
- **Cost:** Three more round trips for such a call.
