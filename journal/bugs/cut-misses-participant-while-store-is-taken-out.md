# A cut could miss a participant while a store was taken out

- **Found by** an outside test of the operator's tools, run by a model, by reading.
- **How it showed.** Only in the test below: a cut did not wait for a participant that a router with the other cluster file had prepared.
- **Cause.** When a decider is down, a cut takes the locks that its participants hold. Their keys came from the decider's place in the cluster file, which differs between processes while a middle store is taken out.
- **Fix.** They come from its name. The choice of a coordinator still goes by place, which decides only whom a router asks.
- **Test.** `TestACutWaitsForAParticipantWhoseRouterHasAnotherClusterFile`.
- **Cost.** None.
