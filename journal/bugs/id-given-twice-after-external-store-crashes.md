# An id was given twice after an external store crashed

- **Found by** an outside test of the core, run by a model.
- **How it showed.** Two orders committed with one id.
- **Cause.** A run of a server was known by its postmaster's start, which outlives a backend's crash.
- **Fix.** For an external store it is the checkpointer's start.
- **Test.** `test/finds/core/id-given-twice-after-external-store-crashes.py`, which fails at 4c74281.
- **Cost.** None.
