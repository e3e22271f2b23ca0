# Deleting a copy of a dev cluster deleted the original

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `dev down --delete` of a copied directory removed the original's data.
- **Cause.** `dev.json` and the cluster file hold absolute paths.
- **Fix.** `dev.json` records where the cluster was made, and every `dev` command refuses another directory. For older clusters that is the parent of the data directory.
- **Test.** `test/finds/operator/dev-down-delete-of-a-copy-deletes-the-original.py`, which fails at 4c74281.
- **Cost.** None.
- **What failed.** An older cluster that root made in a closed directory keeps its data under `/var/tmp`, and has no such record.
