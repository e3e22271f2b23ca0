# A copy measured only the primary's main disk (N58)

- **Found by:** a reading of the manual, by a model, and then reproduced.
- **Showed as:** the copy went on while a standby was below its reserve.
- **Cause:** `df` ran through the primary, for its data and its log.
- **Fix:** it also runs on each of the target's other nodes and read replicas, and for the tablespaces of the database and of the copies. A server that does not answer is left out for 30 s.
- **Test:** `test/finds/moves/copy-fills-a-standbys-disk.py`. No test has a tablespace on a disk of its own.
- **Cost:** a login to each standby for each second of a copy, and a pause of up to 5 s in 35 while one is silent.
