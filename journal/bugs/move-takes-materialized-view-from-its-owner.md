# A move took a reader's materialized view into the group

- **Found by:** An outside test of access, run by a model.
- **How it showed:** An analyst could no longer change a view of their own, and could stop the team's reversal with its index.
- **Cause:** A view joined the group that it read, whoever owned it.
- **Fix:** A group with a role takes only its members' views. One that has joined already stays until it is dropped.
- **Test:** `test/finds/access/move-takes-materialized-view-from-its-owner.py` and `access/readers-materialized-view-blocks-teams-reversal.py`.
- **Cost:** Another's view is refreshed across stores, within the limits of a join.
