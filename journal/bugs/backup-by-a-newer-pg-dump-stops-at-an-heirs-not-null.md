# A backup by a newer pg_dump did not restore into the database's own version

- **Found by:** a tester, with an external first store on PostgreSQL 15 and cleave's machines on 18.
- **Showed as:** `cleave backup` exited 0, and its script stopped before the first row. It took a table that has made an inherited column `NOT NULL`, as a primary key does.
- **Cause:** From 18, pg_dump writes that as the table constraint `NOT NULL k`, which no earlier server reads.
- **Fix:** For a server before 18 the line becomes the `ALTER TABLE` that its own pg_dump writes. Seeding uses the same script. PostgreSQL does not promise that a newer pg_dump's text loads into an older server, so a later version can bring another such case.
- **Cost:** One more run of pg_restore for each such table.
- **Test:** `tools/backup-by-a-newer-pg-dump-stops-at-an-heirs-not-null.py`
