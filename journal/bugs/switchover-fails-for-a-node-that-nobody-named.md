# A switchover fails for a node that nobody named

- **Found by** `operator/switchover-in-a-backup-confirms-points-without-files.py`, twice, on starved cores.
- **How it showed.** `cleave switchover STORE` had moved the primary, and gave an error.
- **Cause.** It picked a standby, the other won, and it judged that as if the user had asked for the first.
- **Fix.** With no node named, any new primary will do.
- **Test.** That script. Nothing forces the race.
