# After a direct rename, a namesake got the old role's rights

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** It read a moved table with no grant, and the renamed role got `42501`.
- **Cause:** Roles were matched between stores by their names alone.
- **Fix:** A store notes each role's OID in the first, and follows a rename.
- **What failed:** Taking those notes under the lock on DDL would be exact, but would hold up DDL after every new role. It was not built.
- **Test:** `access/namesake-after-a-direct-rename-gets-the-old-rights.py`.
- **Cost:** None.
