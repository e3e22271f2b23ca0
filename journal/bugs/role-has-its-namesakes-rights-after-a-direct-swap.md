# A role has its namesake's rights after a direct swap

- **Found by:** A reading of [an earlier fix](roles-that-swap-names-keep-each-others-rights.md), and then a script.
- **Showed as:** For up to 5 s, `SET ROLE` takes the other role's rights in the other stores.
- **Cause:** No event trigger fires for roles.
- **Fix:** Open, and not tried. A router could compare the role with the first store's at `SET ROLE`.
- **Test:** `test/finds/access/role-has-its-namesakes-rights-after-a-direct-swap.py`, which is expected to fail
