# A new store's publication got the copy as inserts

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** A reader of `FOR ALL TABLES` got every copied row as a new one.
- **Cause:** `check` looked for the group's tables in the target's publications, and a store that has not been seeded has none.
- **Fix:** It also blocks a publication that would have them once they are made.
- **Cost:** One query for each check.
- **Test:** `test/finds/clients/new-stores-publication-gets-the-copy-as-inserts.py`.
