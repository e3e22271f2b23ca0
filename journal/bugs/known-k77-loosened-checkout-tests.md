# Three tests allowed a failed checkout (K77)

- **Found by** an audit of tests that had changed.
- **How it showed.** They accepted `40001` for a checkout whose customer was deleted under it, and asked no more.
- **Cause.** A deferred insert locks no parent, so the delete can win, and [the contract](../../docs/hot-rows.md) then promises `40001`. The older rule, of no failure at all, cannot hold with it.
- **Fix.** The client now runs such a checkout again, and the first error is excused only if the second try gets `23503`, as it would on one PostgreSQL.
- **Test.** `TestARetryIsNoFailureOnlyUnderADeleteOfItsCustomer`.
- **Cost.** None.
