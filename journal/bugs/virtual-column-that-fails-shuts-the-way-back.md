# A row whose virtual column fails shut the way back

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** After one such insert and any migration, `reverse` was refused. A first move was undone.
- **Cause:** Verification printed every column of a row as one text, and so computed the virtual ones.
- **Fix:** It leaves them out: they are not stored, and the schemas' comparison covers their definitions. It also hashes long values one by one, since a row's text cannot pass 1 GB.
- **Test:** `test/finds/moves/virtual-column-that-fails-shuts-the-way-back.py`
