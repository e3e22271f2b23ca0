# A newer store's publication stops backups

- **Found by:** a tester, with a first store on PostgreSQL 15 and an external one on 18.
- **Showed as:** Every `cleave backup` failed, and asked for a `pg_dump` as new as the first store, which it had.
- **Cause:** A later store's publications and large objects come from `pg_dump` too, which reads no newer server.
- **Fix:** **Still open.** The error and the manual now say what it needs. To do without would take our own dump of publications, which we have not tried.
- **Cost:** None.
- **Test:** `tools/no-backup-beside-a-newer-stores-publication.py`, which is expected to fail
