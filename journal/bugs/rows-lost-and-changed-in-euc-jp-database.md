# A move lost rows in an EUC_JP database

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A row whose key had a character with two codes was missing after the flip, and a value with one was changed.
- **Cause:** Keys and rows crossed as UTF-8, which has one code for both. The tokens of foreign keys between stores did the same.
- **Fix:** The relay's connections use the database's encoding, so nothing is converted. A token keeps that encoding for a value that would not come back.
- **Test:** `test/finds/tools/rows-lost-and-changed-in-euc-jp-database.py`.
- **Cost:** None.
