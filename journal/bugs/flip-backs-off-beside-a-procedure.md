# A flip waited for a transaction that had only selected from a sequence

- **Found by:** A reading of the code, by a model, and then reproduced.
- **Showed as:** After `BEGIN; SELECT last_value FROM t_k_seq`, no flip went through until that transaction ended.
- **Cause:** A router entered the group as a writer for any use of a sequence, since a hand-over uses the sequence up and a read could have shown that.
- **Fix:** A `SELECT` that uses nothing but sequences, and only reads them, is confirmed afterwards as a read of `pg_sequences` is. If a flip has overtaken it, it runs again.
- **Cost:** Where it cannot run again, as at `REPEATABLE READ`, it gets `40001`. A statement that also reads a table or calls a function with effects still holds a flip off.
- **Test:** `test/finds/moves/flip-backs-off-beside-a-procedure.py`, and `read-of-a-sequence-spans-a-flip.py`, which shows 2147483647 without the confirmation.
