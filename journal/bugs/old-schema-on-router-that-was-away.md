# A router that was away used the old schema

- **Found by** an outside test that recorded requests under faults, run by a model.
- **How it showed.** A replaced view gave its old rows.
- **Cause.** Only the first store told of schema changes.
- **Fix.** DDL writes the catalog's version to every store, and is announced through all. A router that has seen a newer version, and has no lease on the first store, holds its work. One that wakes analyzes its statement again. Requiring that lease always would have stopped all work whenever the first store is down.
- **Test.** `test/finds/record/old-schema-on-router-that-was-away.py`.
- **Cost.** One more round trip to each store as DDL commits.
- **It came back** when a new step waited for the lease before the statement was routed. Routing then saw no change of view, though the plan was old. A statement between stores now compares its plan's own version.
