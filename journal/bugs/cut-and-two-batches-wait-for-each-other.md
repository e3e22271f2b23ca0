# A cut and two batches waited for each other, and all orders with them

- **Found by:** The stores' logs of slow statements around a flip, read by a model. It came once in each of two short sale days.
- **How it showed:** Every commit in the hot rows' store stood still for 120 ms.
- **Cause:** Batches show in the order in which they began to decide. The later of two passed the gate first, and a cut closed it on the earlier. The cut's barrier waited for the later one's participant,
  that waited for the earlier one's, and that for the gate. It ended when the barrier committed the participant itself, after 100 ms.
- **Fix:** A decided batch that has waited 3 ms for the decision of one ahead asks that one's decider. If it is undecided, the first cannot have seen it, and does not follow it.
- **Not chosen:** A barrier that helps sooner under a cut. It commits participants in any order.
- **Test:** `TestABatchFollowsOnlyThoseThatMayBeDecided`. No test makes the race itself.
- **Cost:** One query for a batch that has overtaken another by 3 ms.
