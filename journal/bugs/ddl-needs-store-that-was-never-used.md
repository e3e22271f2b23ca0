# DDL failed while a store was down that had never been used

- **Found by:** A reading of the code for [K71](K71.md), by a model.
- **How it showed:** With a spare store down, each DDL statement got `40001` after 10 s. The manual says that DDL needs only the seeded stores.
- **Cause:** A router asked each store that it knew as unseeded whether that was still so.
- **Fix:** It asks the first store's roll, on which a store is put before it is seeded. See [the same for commands](commands-need-store-that-was-never-used.md).
- **Test:** `test/finds/moves/ddl-needs-store-that-was-never-used.py`.
- **Cost:** None.
