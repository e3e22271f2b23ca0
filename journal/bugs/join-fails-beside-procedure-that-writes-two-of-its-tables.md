# A join failed beside a procedure that wrote two of its tables

- **Found by:** The author of a fix, a model, from a find against it.
- **Showed as:** The join waited 10 s and got `40001`.
- **Cause:** A statement that opens two cursors in a store waited for the end of any procedure that wrote both their tables.
- **Fix:** It no longer waits. It [looks whether a commit fell between the cursors](join-sees-two-procedures-out-of-order.md), and only then starts
  over.
- **Test:** `test/finds/core/join-fails-beside-procedure-that-writes-two-of-its-tables.py`
- **Cost:** None.
