# `NOINHERIT` left access in a newer store

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The role kept the moved tables.
- **Cause.** From 16 on the attribute is only the default for new memberships.
- **Fix.** A first store of 15 sends each changed role's attribute along with its verifier, and the newer store applies it to the memberships.
- **Test.** `test/finds/tools/noinherit-leaves-access-in-newer-store.py`, which fails at 4c74281.
- **Cost.** None.
