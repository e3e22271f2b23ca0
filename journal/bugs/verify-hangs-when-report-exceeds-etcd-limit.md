# `verify` hung on a report that was too large

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** With 100 differing rows of 22 kB in a table with no key, `verify` and `flip` never returned, and `status --check` passed.
- **Cause:** The report named each row by its whole text, etcd refused the record, and the client took every error for an outage.
- **Fix:** A key is cut to 500 bytes. A request that is too large fails at once, so it would stop the move with a fault.
- **Test:** `test/finds/moves/verify-hangs-when-report-exceeds-etcd-limit.py`, `TestARecordThatIsTooLargeIsNoOutage`
