# A direct REINDEX made backups unrestorable

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** A `REINDEX` in the first store built a moved table's failed unique index on the empty placeholder. Routers showed it as valid, and no backup restored. In the owner it had the opposite effect: backups lacked an index that was enforced.
- **Cause.** Only routers and flips made the other stores follow the owner's validity, and `REINDEX` and `VACUUM FULL` leave no stray.
- **Fix.** Coordinators do so every 2 s, and a backup before its snapshot. Only a table on which the stores disagree is locked for that.
- **Test.** [The script](../../test/finds/tools/direct-reindex-makes-backups-unrestorable.py).
- **Cost.** One catalog query in each seeded store every 2 s, for each coordinator. Routers can show the wrong validity for that long.
- **Rejected:** refusing the build in the placeholder's seal. PostgreSQL plans a build only if it may be parallel, a nightly `reindexdb` would fail, and the owner's case would remain.
