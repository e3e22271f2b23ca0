# Stalled member fails locking orders

- **Found by:** CI, in one run of `sale/two-kinds-of-lockers-deadlock-through-queue.py` (N93).
- **How it showed:** One of 1,043 orders got `40001`, and the slowest took 0.58 s. The log has no more.
- **Cause:** Most likely a stall of a coordinator or a router while the row was on loan. Six pauses of the coordinators failed 8 of 738 orders, with the same 0.58 s, and six of a router failed 3. Pauses of the store, or of all at once, failed none. What stalled in that run is not known.
- **Fix:** [Loans are gone](../no-loans.md). The same 24 pauses then failed none of about 2,960 orders.
- **Test:** `sale/stalled-member-fails-locking-orders.py` forces the stall.
- **Cost:** That of loans.
