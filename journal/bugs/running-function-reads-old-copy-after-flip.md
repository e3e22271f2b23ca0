# A running function read the old copy after a flip

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A function that only reads saw half of transfers, and returned with no error, if its group flipped while it ran.
- **Cause:** Each query of a volatile function takes a new snapshot, and keeps its plan, so it never met the read guard. The relay was by then
  changing the old copy a table at a time. The router asked the store only ahead of the statement.
- **Fix:** A plan lists the tables that volatile code reads. After the statement, or a read of its cursor, the router confirms that they have stayed,
  and asks the store if they are moving. If not, the statement is run again in the new owner where that can be done unseen, and otherwise gets
  `40001`. Checking after every statement would have failed long reports, whose one snapshot is right. A procedure that has committed by then gets
  `08007`.
- **What that missed:** An outside test of the fix found four more ways. An error that the function raises is now confirmed too, and so is a
  cursor that a function has opened. A flip waits for such a cursor `WITH HOLD`. During a move, a statement with temporary relations has its uses
  counted, as dynamic SQL has.
- **Test:** `test/finds/stores/running-function-reads-old-copy-after-flip.py`
- **Cost:** A round trip after such a statement, while its group is moving or reversible. It is no longer pipelined with other reads.
- **Since replaced** by [departures](../departures.md), which go by the table and not by its group.
