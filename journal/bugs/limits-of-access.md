# Limits of access that were looked at again

All come from the project's own records.

| | Outcome |
| --- | --- |
| N35, any role holds a lock of cleave's | A limit. [One PostgreSQL does the same](role-with-no-privilege-stops-other-roles.md). |
| N37, teams are not kept apart without a superuser | A limit. [Only an event trigger sees that DDL](K31.md), and only a superuser can make one. The role needs PostgreSQL's own ownership of the table, so it gains nothing by cleave. |
| N39, a direct client gives `cleave.pooled` | [Fixed](direct-client-passes-for-a-pooled-one.md). |
| N40, `pg_hba.conf` sees the router | [Fixed](pg-hba-sees-the-routers-address.md). |
| N41, the secret cannot be changed | `cleave rotate-secret` changes it. It is still one secret. |
| N42, the dashboard's password opens `/metrics` | Fixed, so no scraper holds it: `test/e2e/access_test.go`. Certificates for `http` are still self-signed, and `/metrics` is still open on loopback. |
| N43, nothing reaches syslog | A node of several refuses such a `log_destination`, where it had logged elsewhere in silence: `TestALogThatWouldGoNowhereIsRefused`. Programs that PostgreSQL starts still cannot reach syslog. |
| N58, the log gathers | A limit. One PostgreSQL keeps its log while `archive_command` fails, and so does a standby with `archive_mode = always`; dropping it would be a gap. That a move measures only the primary's main disk is open, and was not tried. |
| N86, a direct login trigger that writes | [Fixed](direct-login-trigger-shuts-routers-out.md). |
