# A returning primary rewound without end

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** 14 rewinds in 70 s.
- **Cause.** `pg_rewind` succeeded and left the forked log as the newest, and nothing looked again.
- **Fix.** If the log is still forked after a rewind, the node is cloned.
- **Test.** `test/finds/stores/returning-primary-rewinds-without-end.py`, which fails at 4c74281.
- **Cost.** None.
