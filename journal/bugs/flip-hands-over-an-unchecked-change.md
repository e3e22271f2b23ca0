# A flip does not wait for the check after DDL that rewrites nothing (N9)

- **Found by:** a reading of the project's records, by a model.
- **Not reproduced.** [Such DDL writes no tuple](../proofs.md#grades-of-doubt), and the relay reads a keyed table's rows afresh.
- **Test:** `test/finds/moves/flip-hands-over-an-unchecked-change.py` runs 13 such migrations on a table of over 8 MB, between writes that the relay has not seen, and flips at once. The rows are those of one PostgreSQL, and a verification passes.
- **Not chosen:** to wait all the same. A reversal just after a deploy would then read every altered table whole.
