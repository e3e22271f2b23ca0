# Spanning code hung while the first store was down

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A trigger that uses two other stores waited, with its rows locked.
- **Cause:** The router asked the first store for a type's name, with no deadline.
- **Fix:** It asks a store of the transaction, and gives up after 10 s. So it does for a definer's role.
- **Test:** `test/finds/routines/spanning-code-hangs-while-the-first-store-is-down.py`.
