# A flip does not wait for the check after DDL that rewrites nothing (N9)

- **Found by:** a reading of the project's records, by a model.
- **Not reproduced.** [Such DDL writes no tuple](../proofs.md#grades-of-doubt), and the relay reads a keyed table's rows afresh.
- **Why the wait would prove nothing new:** Such DDL reads the same tuples in a new way, alike in both stores. So to flip after it gives the rows that one gets by flipping before it, unless it touches one of these:

  | What | Why the flip cannot pass it unseen |
  | --- | --- |
  | A key that is still in the outbox, as text | Another column or type of the key has the table read again (`cleave.outbox_format`, `cleave.reprinted`). |
  | A whole row in the outbox | Only a table with no key has those, and any change of its layout is pressing (`cleave.is_pressing`). |
  | A new column's fill, which each store computes | The flip compares the two (`filledApart`), or the table is read again (`cleave.filled_locally`). |
  | A new index's entries | One that calls the application's functions is pressing (`cleave.doubt_new_indexes`). |

- **A search for a case:** [An experiment](../../experiments/fence/ddl_that_rewrites_nothing.py) makes 75 changes of type or collation, on keys and other columns, each between writes that the relay has not seen.
  They include padded, case-blind and XML values, and fills. On PostgreSQL 15 and 18 no copy differed. Columns of `oid` were left out, since they block the move.
- **Test:** `test/finds/moves/flip-hands-over-an-unchecked-change.py` runs 13 such migrations on a table of over 8 MB, between writes that the relay has not seen, and flips at once. The rows are those of one PostgreSQL, and a verification passes.
- **Not chosen:** to wait all the same. A reversal just after a deploy would then read every altered table whole.
