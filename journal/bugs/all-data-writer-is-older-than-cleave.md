# A member of `pg_write_all_data` that was older than cleave set its sequences

- **Found by:** A reading of the project's records, by a model.
- **Showed as:** A fast-path call in text set an epoch before the first move, and an older aggregate on `setval` could at any time.
- **Cause:** The guard of the first came only with a move, since it makes a bad `regclass` a hard error. The second was refused only when it was made.
- **Fix:** That guard also comes at the start, or with a group, if the role has a member. Such an aggregate blocks a move.
- **Cost:** With such a member, that hard error comes before the first move.
- **Test:** `access/all-data-writer-is-older-than-cleave.py`.
