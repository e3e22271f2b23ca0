# A pipeline got `25P02` in place of `40001`

- **Found by** an outside test, run by a model.
- **How it showed.** An order that a migration had failed pipelined `UPDATE ... RETURNING` and a query.
- **Cause.** Its deferred statements failed while the update's answer was still owed. To give that answer, they were sent again to the store that had failed, and that error came first.
- **Fix.** The first failure takes that answer's place.
- **Cost.** None.
- **Test.** `hot/pipeline-gets-25p02-in-place-of-40001.py`.
