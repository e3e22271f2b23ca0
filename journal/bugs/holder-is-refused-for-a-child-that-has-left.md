# A holder was refused for a child that had left

- **Found by:** An outside test of the barriers that holders skip.
- **Showed as:** A hot row's holder had seen a cross-store commit that pointed the row's only child at another parent. It then changed the unique column that the child had referred to, and got `23503`.
- **Cause:** `runHeld` sends an update of a locked row with no barrier unless `HasCrossedParents`. That leaves out the children of native keys, and `ChangesKey` covers only the row's own key.
- **Fix:** It passes the barrier if it sets off a key of its table, and any table of its native keys is crossed. An update of other columns is spared as before.
- **Test:** `test/finds/hot/holder-is-refused-for-a-child-that-has-left.py`
