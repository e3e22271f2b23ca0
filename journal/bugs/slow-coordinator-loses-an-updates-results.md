# A slow coordinator loses an update's results (N79)

- **Found by** `TestChaos` on two busy cores. Its logs were not kept, so the cause is from reading, and was then forced.
- **How it showed.** With no fault, a checkout got `08007`: committed, but its results were lost.
- **Cause.** A router gives up on a coordinator that is silent for half a second, or whose lease on a store has lapsed for 300 ms. The decider then says that the order is committed, but only the coordinator knew what its update had returned.
- **Fix.** A coordinator keeps the last 16,384 such outcomes, and the router asks for its own again.
- **Test.** `test/finds/hot/slow-coordinator-loses-an-updates-results.py`.
- **Cost.** If the coordinator has died, or stays silent for 0.8 s more, the `08007` comes that much later.
