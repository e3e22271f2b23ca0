# An id that followed a setval was given twice

- **Found by:** A reading of the code, by a model.
- **How it showed:** A sequence is set back to its start. An open transaction is shown the next id, another session commits it in another store, and the first store
  fails over and gives the id again.
- **Cause:** A router [remembers the ceiling](id-of-open-transaction-is-given-twice.md) that it has seen replicated. After the `setval`, a new record in the log had that same ceiling.
- **Fix:** `setval`'s guard notes the log's position in `cleave.last_setval`, which is part of what the router remembers. Where cleave is no superuser there is no
  guard, and nothing is remembered.
- **Test:** The case `rewound` of `test/finds/drivers/id-of-open-transaction-is-given-twice.py`.
- **Cost:** One more record in the log for each `setval`. In a store with no guard, each statement that shows an open transaction a new id waits for a replicated write, about 3 ms.
- **What failed:** On paper, a check that `last_value` has grown since the router's last reading. An insert of several rows passes it.
