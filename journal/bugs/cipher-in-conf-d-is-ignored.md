# A cipher in conf.d was ignored

- **Found by:** A reading of pgBackRest's source, by a model.
- **How it showed:** The archive was not encrypted, with no word.
- **Cause:** pgBackRest skips `conf.d` once its file is named.
- **Fix:** `config-path` names the file's folder. `config-include-path` would fail where there is no `conf.d`.
- **Test:** `operator/cipher-in-conf-d-is-ignored.py`.
