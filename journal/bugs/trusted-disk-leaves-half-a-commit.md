# A trusted disk leaves half a commit

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** after two of three disks were lost, and `--trust-disk`, one store had its half of a transaction and the other none.
- **Cause:** the third disk never had it.
- **Not fixed:** see [why](../losses.md#a-majority-of-disks).
- **Test:** `test/finds/stores/trusted-disk-leaves-half-a-commit.py`, which is expected to fail.
