# A released store kept its log for ever

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Slot `cleave_keeper` never moved.
- **Cause.** The function that moves it had gone with the schema.
- **Fix.** A node drops that slot while there is no such schema.
- **Test.** `test/finds/teams/released-store-keeps-its-log-for-ever.py`.
- **Cost.** A released store's slots do not outlast a failover.
