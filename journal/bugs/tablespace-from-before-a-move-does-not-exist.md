# A tablespace from before a move did not exist

- **Found by:** An outside test, by a model.
- **Showed as:** DDL that named it got 42704, and so did `DROP TABLESPACE`, which dropped it.
- **Cause:** Seeding makes none, and each store got the same statement.
- **Fix:** A store that lacks one uses its default, in DDL, in a function's DDL and in the two settings. In-place tablespaces would have needed no rewriting, but pgBackRest does not back them up. `operator/ddl-names-a-tablespace-that-a-store-lacks.py` has each form.
- **Cost:** One more query in each later store, for DDL that names one.
- **Test:** `operator/tablespace-from-before-a-move-does-not-exist.py`.
