# An old snapshot found a table empty after a regrouping

- **Found by:** An outside test of the core, run by a model.
- **The rest** is in [old-snapshot-finds-moved-table-empty](old-snapshot-finds-moved-table-empty.md).
