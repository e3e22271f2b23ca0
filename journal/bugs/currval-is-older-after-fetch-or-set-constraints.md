# currval was older after FETCH or SET CONSTRAINTS

- **Found by** an outside test of clients and SQL, run by a model.
- **How it showed.** It gave the value before one that a function's cursor, a cursor `WITH HOLD` or a deferred trigger had drawn.
- **Cause.** A draw was noted only for a statement whose own plan has sequences.
- **Fix.** A read of an unknown cursor counts as a draw by each statement that may have opened one. The other two mark their sequences' values as missed, which gives `0A000`.
- **Test.** `test/finds/sql/currval-is-older-after-fetch-or-set-constraints.py`.
- **Cost.** None.
