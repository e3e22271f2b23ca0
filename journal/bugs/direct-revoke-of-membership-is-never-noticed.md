# A direct `REVOKE` of a membership was never noticed

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The role kept the moved tables.
- **Cause.** Roles fire no event trigger, and were copied only at moves and flips.
- **Fix.** Coordinators copy roles with the settings, every 5 s, and `reconcile` does so at once.
- **Test.** `test/finds/tools/direct-revoke-of-membership-is-never-noticed.py`, which fails at 4c74281.
- **Cost.** Two reads of the roles for each store and coordinator, every 5 s.
