# An event trigger fired for stand-ins

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A guard on DDL gave every write of a table `40001`.
- **Cause:** They were made outside the replica role.
- **Fix:** They are made in it, as the mover's triggers are.
- **Test:** `test/finds/routines/event-trigger-fires-for-stand-ins.py`.
