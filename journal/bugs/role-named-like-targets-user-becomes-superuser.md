# A role named like a target's user became a superuser

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After a flip to an external store, the views of an ordinary role skipped row security, and its members could read files.
- **Cause:** Seeding leaves the powers of cleave's own user in the target alone, but gave it the objects and members of the first store's role of that name.
- **Fix:** `cleave check` blocks such a move.
- **Test:** `test/finds/tools/role-named-like-targets-user-becomes-superuser.py`.
- **Cost:** That target needs another user.
