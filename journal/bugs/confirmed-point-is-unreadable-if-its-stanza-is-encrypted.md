# A point was unreadable if its stanza had its own passphrase

- **Found by** an outside test of the fixes to backups, run by a model.
- **How it showed.** It was confirmed, and could be neither listed nor restored.
- **Cause.** It was written with its stanza, and read with none.
- **Fix.** It is read with that too. A point is refused if a listing with no stanza would not find its repository.
- **Test.** `test/finds/operator/confirmed-point-is-unreadable-if-its-stanza-is-encrypted.py`.
