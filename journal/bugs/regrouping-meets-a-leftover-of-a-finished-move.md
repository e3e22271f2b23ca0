# A regrouping failed with "its last move is still being tidied up"

- **Found by:** One run of `TestATeamOwnsItsStore`.
- **Cause:** By its log, a second mover took up a job that the first had just finished. It noted the stores as untidy before it saw that the job had changed.
- **Fix:** A mover reads its job again before it makes that note.
- **Test:** None forces the race.
