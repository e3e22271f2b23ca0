# An upgrade damaged the copy of a keyless table

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A delete from a keyless table with a `tsquery`, still in the outbox at an upgrade from 0.2.0, never reached the copy. The verification found that, and `reverse` was refused until a repair.
- **Cause.** Later formats print `tsquery` and `xml` in another way, so the old entries matched no row. `cleave.reprinted` did not count that as a change of meaning.
- **Fix.** It does, so the upgrade has such a table read again.
- **Test.** `TestABacklogThatAReleasePrintedStillApplies`.
- **Cost.** A moving table with one of those types in its key, or with no key, is copied again once.
- **What failed.** The test first upgraded from format 3, which already prints the new way, and so passed without the fix. It starts from format 2.
