# N58: the log gathers while the archive is out of reach

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** every node keeps its log until the repository has it.
- **Cause:** the only other choice is a gap, which would spoil each later restore point.
- **Fix:** none. One PostgreSQL keeps its log in the same way ([`experiments/limits`](../../experiments/limits/one_postgres.py)), and pgBackRest's `archive-push-queue-max` chooses the gap. That a move measures only the primary's main disk was not tried.
- **Test:** none of cleave.
