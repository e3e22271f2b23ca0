# A node with a tablespace was never cloned

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** Every clone failed on the tablespace's directory.
- **Cause.** Only `data` was discarded.
- **Fix.** A clone fills a folder within each tablespace, and swaps it in after the old data is gone. It refuses a directory that it shares with the primary. Flushes follow the links.
- **Test.** `test/finds/stores/node-with-a-tablespace-is-never-cloned.py`, which fails at 4c74281.
- **Cost.** None.
