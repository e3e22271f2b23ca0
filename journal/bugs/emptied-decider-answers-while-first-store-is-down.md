# An emptied store could answer for its lost decisions

- **Found by** reading the code.
- **How it showed.** It has not shown in a run. A coordinator that started while the first store was down took a grant from a store whose nodes had all started empty. It would have been told that a committed transaction was aborted.
- **Cause.** Only the [roll](../roll.md) tells such a store from a new one, and a coordinator goes on without it.
- **Fix.** With no roll, only a seeded store gives a grant. No other has taken part in a commit across stores.
- **Test.** `TestEmptiedStoreGivesNoGrant`.
- **Cost.** A process that has never reached the first store shows an unseeded store as down too.
