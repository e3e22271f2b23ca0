# A restore stopped at a later store's role

- **Found by** an outside test of the latest fixes, run by a model.
- **How it showed.** Views stayed empty.
- **Cause.** Taking that store's publications and large objects caused it: their owner was left out.
- **Fix.** The script creates such a role, with no attributes, and the backup says so.
- **Test.** `test/finds/backup/restore-stops-at-a-later-stores-role.py`.
