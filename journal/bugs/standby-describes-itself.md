# A read on a standby described that server

- **Found by** an outside test of standby reads, run by a model.
- **How it showed.** Beside a table, `pg_is_in_recovery()` and `current_setting('transaction_read_only')` gave the standby's answers.
- **Fix.** A statement that reads any setting, or calls a function that may describe the server, stays on the primary.
- **Test.** `test/finds/teams/reads-on-standbys.py`.
