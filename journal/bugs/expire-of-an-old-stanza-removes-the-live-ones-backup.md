# An expiry of an old stanza removed the live one's backup

- **Found by:** An outside test, by a model.
- **Showed as:** It showed one stanza's dry run, and the other's points were gone.
- **Cause:** A second dry run decided, with only some of the options.
- **Fix:** [One way to expire](../expiry.md): there is one, and an unknown command or option is refused.
- **Cost:** An earlier archive is trimmed with pgBackRest itself.
- **Test:** `operator/expire-of-an-old-stanza-removes-the-live-ones-backup.py`.
