# A backup with a tablespace restored no row

- **Found by:** An outside test, by a model.
- **Showed as:** The script stopped at `SET default_tablespace`. Seeding did too.
- **Cause:** `pg_dump` ignores `--no-tablespaces` for its custom format.
- **Fix:** `pg_restore` gets it.
- **Test:** `operator/backup-with-a-tablespace-restores-no-row.py`.
