# A replaced disk left a gap in the archive

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** After a clone became the primary, confirmed points did not restore.
- **Cause.** A clone lacks the log that was waiting, and the newest archived segment was taken to prove all before it.
- **Fix.** A point needs [every file from its backup on](../recovery.md#proof). The primary fetches what is missing from the other nodes, or takes a new backup.
- **Test.** `test/finds/operator/replaced-disk-leaves-gap-in-lagging-archive.py`. `gap-in-the-archive-is-named-and-mended.py` beside it.
- **Cost.** Each point, and each primary once a minute, lists the log since the last backup. A managed store sends one segment for each point.
