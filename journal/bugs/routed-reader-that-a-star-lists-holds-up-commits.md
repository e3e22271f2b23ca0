# A routed reader that a star lists holds up commits

- **Found by:** a second reading of the changes to feeds, by a model. Format 10 cuts that reader off too.
- **Showed as:** an external store's commit waited 11 s, and the reader was then cut off.
- **Cause:** with `synchronous_standby_names = '*'`, the first WAL sender is the synchronous one. A router gives its reader nothing before a later commit.
- **Not chosen:** to refuse every reader under a star, since one that connects after the standby is only a potential one, and works.
- **Test:** `test/finds/clients/routed-reader-that-a-star-lists-holds-up-commits.py`, which is expected to fail.
