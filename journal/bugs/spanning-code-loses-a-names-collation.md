# Spanning code loses a name's collation

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** A spanning function that is given `current_user` and passes it through a function in `FROM` loses collation `C`, so `upper` gives another value for letters outside ASCII.
- **Cause:** `mayCollate` does not follow a variable through a function in `FROM`.
- **Fix:** A text variable in any item of `FROM`, or in a set operation, counts as one whose collation may matter.
- **Test:** `test/finds/routines/spanning-code-loses-a-names-collation.py`.
