# A snapshot began at another statement than PostgreSQL's

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** An `EXECUTE` of a missing statement took none, and `CHECKPOINT` takes one. An unnamed write that was bound and never executed got no error for a missing table.
- **Cause:** The router answers the first itself, and leaves the check of an unnamed statement to its run.
- **Fix:** That `EXECUTE` takes the snapshot, and such a write is described. **`CHECKPOINT` is still open, with no attempt:** it needs a kind of its own in the analysis.
- **Cost:** A round trip for an unnamed write whose `Execute` does not follow its `Bind`.
- **Test:** `core/snapshot-begins-at-another-statement.py`, and `core/checkpoint-takes-the-snapshot.py`, which is expected to fail
