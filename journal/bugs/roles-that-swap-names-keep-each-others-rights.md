# Roles that swapped names kept each other's rights

- **Found by:** Outside tests, run by models.
- **How it showed:** After a direct swap, a rename to a dropped role's name, or a drop and a `CREATE ROLE` within 5 s, a role had another's rights on moved tables.
- **Cause:** A store noted a role's OID in the first up to 5 s late, from a list that could be old. So it trusted a note only if the names fitted too, and renamed a role only to a free name.
- **Fix:** The transaction that makes a role in a later store notes it, so the note alone counts. Each renamed role first takes an interim name, and privileges are compared after that.
- **Then:** An outside test sent a `GRANT` before the store had followed, and it went to the other role for good. DDL now compares the stores' roles in its last round trip, and gets `40001` while a name means two (`sql/grant-just-after-a-direct-swap-goes-to-the-other-role.py`).
- **Left:** Until a store follows, within 5 s, logins there go by the old names. A role whose new name is that of a team's own role keeps the interim name there, so it is refused on that store's tables.
- **Test:** `access/roles-that-swap-names-keep-each-others-rights.py`.
- **Cost:** One more round trip to each store for a `CREATE ROLE` with no password.
