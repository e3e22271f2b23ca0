# A sale stalled while its keeper could not draw ids

- **Found by:** A tester of the hot rows' lines.
- **Showed as:** With the first coordinator cut off from the sequence's store alone, each order waited 6 s for `40001`.
- **Cause:** A request named only the stores of its updates, so routers kept to that coordinator.
- **Fix:** Tickets name the stores of their ids, and commits those of their branches. That alone did not help: requests for the row alone still went to the first, and the two queues passed each other. So a router that has left the keeper for want of a store takes all its requests along, until that is mended.
- **Cost:** The open tickets fail at each change of keeper.
- **Test:** `test/finds/record/sale-stalls-while-its-keeper-cannot-draw-ids.py`
