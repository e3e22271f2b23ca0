# A release took more than its group

- **Found by:** an outside test of operations, run by a model.
- **Showed as:** it dropped a domain's check and a materialized view that used a row type of the group's. A restored cluster with the same secret could release a store of the original's.
- **Cause:** the comparison around `CASCADE` covered only tables. A store that was not on the roll was taken for one whose release had been interrupted.
- **Fix:** both are compared, and a store is stripped only once its own cluster has told it so.
- **Test:** `test/finds/teams/release-drops-what-is-not-the-groups.py`.
