# A table that was published with its schema was fed twice

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** events came from both stores.
- **Cause:** the old owner went on publishing the schema.
- **Fix:** the schema becomes a list of tables. That woke a row filter which the schema had overridden, so such a filter is now dropped.
- **Test:** `test/finds/clients/table-published-with-its-schema-is-fed-twice.py`, and `clients/feed-changes-between-check-and-fence.py`, which stops the mover after its last check.
