# Check passed a huge fetch beside EXTRACT

- **Found by:** An outside trial of real applications, run by a model.
- **How it showed:** A report with `EXTRACT` passed, and got `54000` after the flip.
- **Cause:** The field's keyword is a string in the tree, so it became a parameter, and the statement could not be planned. Having no estimate counted as "kept".
- **Fix:** Keywords stay, also those of `NORMALIZE`. A statement with no estimate has a verdict of its own.
- **Test:** `user/check-passes-a-huge-fetch-beside-extract.py`.
