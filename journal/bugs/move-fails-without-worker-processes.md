# No move could end in a store with `max_worker_processes = 0`

- **Found by:** Reading the change that shares the server's workers among index builds, by a model. It was never released.
- **How it showed:** The build of a table's only index failed each time.
- **Cause:** One worker is left to the server, so the build asked for -1.
- **Fix:** It asks for none.
- **Test:** `TestIndexesAreBuiltInAServerWithNoWorkerProcesses`
