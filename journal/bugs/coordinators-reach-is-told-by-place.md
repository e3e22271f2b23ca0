# A coordinator told which stores it reaches by their places in the cluster file

- **Found by** a reading of the code, by a model.
- **How it showed.** While a middle store is taken out, processes with the old file and the new give the later stores different places. A router with the old file
  took the last store to be out of every restarted coordinator's reach, so its hot rows had no queue.
- **Fix.** A ping names the stores that it asks about. One that names none, as from an earlier release, gets the old answer. Prepared participants' locks already go by name.
- **Test.** `TestStoresAreKnownByNameWhileOneIsTakenOut`.
