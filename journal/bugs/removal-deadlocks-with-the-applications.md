# Removing cleave deadlocked with the applications

- **Found by** an outside test of backups, run by a model.
- **How it showed.** Checkouts got `40P01`.
- **Cause.** One transaction locked each table that had a trigger of cleave's.
- **Fix.** `cleave.let_go` frees one table in each transaction, and waits 200 ms for it at most. That alone left a checkout with `XX000` for a dropped function, so it first restores the built-ins, and waits for open transactions.
- **Test.** `test/finds/backup/removal-deadlocks-with-the-applications.py`.
- **Cost.** A statement that runs for over 10 s meanwhile can still fail.
