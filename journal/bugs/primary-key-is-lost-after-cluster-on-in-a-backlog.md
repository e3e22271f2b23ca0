# A primary key was lost after CLUSTER ON in a backlog

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** After a reversal the key missed rows and admitted duplicates.
- **Cause:** DDL suspended the index for a load that it had not locked, and that ended before the DDL committed. Nothing looked for suspended indexes afterwards.
- **Fix:** DDL locks the load, and the hand-over looks at the indexes again once it has that lock. A backlog suspends nothing. A store declines a group with an index that is not kept up.
- **Cost:** A table's copy cannot end while a migration that has touched its indexes is open.
- **Test:** `test/finds/moves/primary-key-is-lost-after-cluster-on-in-a-backlog.py`, `TestALoadDoesNotEndPastDDLThatSuspendsAnIndex` and `TestAStoreTakesNoIndexOverThatIsNotKeptUp`.
