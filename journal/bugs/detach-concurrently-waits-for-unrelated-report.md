# A concurrent detach waited for a report on another table

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** With a `REPEATABLE READ` report open on any table, `DETACH PARTITION ... CONCURRENTLY` timed out and left the partition pending. No release has this bug.
- **Cause.** The first fix of [the cancelled detach](cancelled-detach-cannot-be-finalized.md) made the partition pending everywhere and ran `FINALIZE`, which waits for every older snapshot.
- **Fix.** Each store detaches in turn, the first store last. After a failure the router makes the partition pending in the first store, and the client's `FINALIZE` takes each store on from where it is. After the loss of a router, the same statement again does that.
- **Test.** `test/finds/sql/detach-concurrently-waits-for-unrelated-report.py`, which fails at e89a972.
- **Cost.** A router that is lost between two stores leaves the partition detached in some and attached in the catalog, until the statement is run again.
