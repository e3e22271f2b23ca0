# A revoked member kept the moved tables

- **Found by** an outside test of access, run by a model.
- **How it showed.** `REVOKE` changed only the first store.
- **Cause.** Memberships were copied without their grantors.
- **Fix.** Each is copied with `GRANTED BY`, after the grant that allows it. So are privileges on the database and on parameters. Coordinators mend the stores that an earlier release seeded.
- **Test.** `test/finds/access/revoked-member-keeps-moved-tables.py`, which fails at 4c74281.
- **Cost.** None.
