# Select into reads its stores own time

- **Found by:** An outside test of SQL, run by a model.
- **How it showed:** `SELECT INTO NEW.at CURRENT_TIMESTAMP` in a moved trigger stored another time than its transaction had.
- **Cause:** The store took the keyword for a label and left it, while the router assumed that every keyword is replaced.
- **Fix:** The store knows that form. And the router assumes nothing: it loads what the store makes of each function, parses that, and counts a keyword that is left as that store's own time.
- **Test:** `sql/select-into-reads-its-stores-own-time.py`, and `sql/keywords-in-every-place-keep-their-meaning.py` for its kind.
- **Cost:** A second parse of each function that has a keyword. Dynamic SQL and `DO` blocks have no such second look.
