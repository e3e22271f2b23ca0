# A pipelined checkout gets 25P02 in place of 40001

- **Found by:** An outside test that ran checkouts through pgx beside migrations and faults.
- **Showed as:** `25P02` as the first error of a batch that had `UPDATE ... RETURNING` of a hot row and then a query. A migration had changed a table into which the transaction had deferred an insert.
- **Cause:** The insert's check fails while the update's hole is open. `session.fail` then calls `FillHoles`, which sends the deferred statements to the failed store again, and prefers that error.
- **Fix:** Open.
- **Test:** `test/finds/hot/pipeline-gets-25p02-in-place-of-40001.py`
