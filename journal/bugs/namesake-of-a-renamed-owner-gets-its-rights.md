# A new role got the rights of the one that had had its name

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** Under `FORCE ROW LEVEL SECURITY`, the trigger of a cascade between stores read a renamed role's table.
- **Cause:** The role that stands for an owner was named after the owner's name, and was granted each role that bore it.
- **Fix:** It is named by the owner's OID. Each server has its own, and they are no longer copied between stores.
- **Test:** `access/namesake-of-a-renamed-owner-gets-its-rights.py`.
- **Cost:** The roles of earlier formats stay, unused, until cleave is removed.
