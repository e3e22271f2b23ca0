# An old primary's push woke in its successor's draft

- **Found by:** A reading of [an earlier fix](paused-primary-spoils-an-encrypted-segment.md), by a model.
- **How it showed:** An encrypted segment could not be read, and points after it were confirmed.
- **Cause:** pgBackRest gives every push of a segment one draft. Removing drafts did not stop a push that had yet to open its own, and was done in one repository only.
- **Fix:** A new primary pushes what it has inherited before its archiver may start. It reads each segment back from every repository, and replaces a damaged one.
- **What failed:** No name can be given to a draft. Another compression would give one, but pgBackRest then refuses the two files. So one case is left, as with any two servers that push to one stanza: the old push opens the draft before its successor's first write, is paused again until after the reading, writes a part, and dies. [A spare copy](old-push-dies-in-a-confirmed-segment.md) now covers that.
- **Test:** `operator/old-push-wakes-in-its-successors-draft.py`.
- **Cost:** After a failover each inherited segment is read once.
