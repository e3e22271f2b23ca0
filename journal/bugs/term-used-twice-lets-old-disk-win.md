# A term was used twice

- **Found by** an outside test of the core, run by a model.
- **How it showed.** An old disk was elected without 50 acknowledged rows.
- **Cause.** A term left a trace only on the nodes that streamed it.
- **Fix.** A node writes each term to its disk before it reports itself sealed, and so before it votes.
- **Test.** `test/finds/core/term-used-twice-lets-old-disk-win.py`, which fails at 4c74281.
- **Cost.** One flush in each election, which overlaps the wait for leases.
