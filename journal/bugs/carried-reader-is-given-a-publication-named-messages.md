# An option was taken for a publication

- **Found by:** An outside test, run by a model.
- **How it showed:** A reader with `messages` was given the publication of that name, and so rows that its filter withheld.
- **Cause:** The search ran on past the value of `publication_names`.
- **Fix:** Only that value is read, and names are compared with their case.
- **Test:** `clients/carried-reader-is-given-a-publication-named-messages.py`.
