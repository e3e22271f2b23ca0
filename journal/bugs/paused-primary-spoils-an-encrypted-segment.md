# A paused primary spoiled an encrypted segment

- **Found by:** a reading of the project's code, by a model.
- **Showed as:** a confirmed point did not restore, once the old push had woken.
- **Cause:** pgBackRest names a draft by its segment, so both primaries wrote one file, each with its own salt.
- **Fix:** a new primary pushes nothing until it has removed the drafts in its stanza. That left [two cases](old-push-wakes-in-its-successors-draft.md).
- **Test:** `test/finds/operator/paused-primary-spoils-an-encrypted-segment.py`.
- **Cost:** after a failover the archive waits for a listing of the stanza.
