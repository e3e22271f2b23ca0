# A regrouped table was published twice

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** doubled rows in the subscriber.
- **Cause:** each publication added the tables of its groups, and none gave one up.
- **Fix:** of the publications that flips have made of one, only one may have a table.
- **Test:** `test/finds/clients/regrouped-table-is-published-twice.py`.
