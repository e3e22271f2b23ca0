# A flip took a membership from a role's creator

- **Found by** an outside test of access, run by a model.
- **How it showed.** The role got `42501` on the moved table.
- **Cause.** Memberships were copied without their grantors.
- **Fix.** Each is copied with `GRANTED BY`, after the grant that allows it. So are privileges on the database and on parameters. Coordinators mend the stores that an earlier release seeded.
- **Test.** `test/finds/access/flip-takes-membership-from-creator.py`, which fails at 4c74281.
- **Cost.** None.
