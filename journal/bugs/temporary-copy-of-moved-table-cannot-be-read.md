# A temporary copy of a moved table could not be read

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** After `CREATE TEMP TABLE staging (LIKE orders INCLUDING ALL)`, every read of it got `0A000`.
- **Cause:** `LIKE` copies the placeholder's seal, and repairs pass over temporary tables.
- **Fix:** An event trigger drops that copy.
- **Test:** `TestATemporaryTableDoesNotKeepTheSealThatItCopies` in `internal/store/fence`.
- **Cost:** One query for each `CREATE TABLE`.
