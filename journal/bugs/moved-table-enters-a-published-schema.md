# A moved table entered a published schema, and no feed

- **Found by:** reading, by the model that mended the feeds.
- **Showed as:** `SET SCHEMA` succeeded, and the first store published an empty placeholder.
- **Cause:** only a publication's own DDL was checked for tables of other stores.
- **Fix:** such DDL gets `0A000`, unless that publication was carried with the group or has been left behind by force.
- **Test:** `test/finds/clients/moved-table-enters-a-published-schema.py`.
