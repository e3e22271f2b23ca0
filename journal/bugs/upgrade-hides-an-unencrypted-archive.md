# An upgrade hid an unencrypted archive

- **Found by:** A review of the fix that reads `conf.d`, by a model.
- **How it showed:** With a cipher in `conf.d`, the archive of an earlier release could not be listed, restored or continued.
- **Cause:** That release had ignored the cipher, and pgBackRest adds none to a stanza.
- **Fix:** Where a repository's stanza cannot be deciphered, and the file alone reads it with no cipher, that repository's cipher is turned off to read it. The store [goes on in an encrypted stanza](../expiry.md#a-stanza-without-its-cipher), and `cleave status` warns while the old one is there. Leaving all of `conf.d` out would drop a repository that only it names. A cipher in the file itself is never turned off.
- **Test:** `operator/upgrade-hides-an-unencrypted-archive.py`.
