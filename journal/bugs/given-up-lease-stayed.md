# A lease that was given up stayed in its store

- **Found by:** The tests of resting routers.
- **Showed as:** Others had to wait out the lease of each router that had gone idle or shut down.
- **Cause:** Long leases gave the shared `DELETE` a third parameter. The router's own call lacked it, and ignores errors.
- **Fix:** It passes that too.
- **Test:** `TestALeaseThatIsGivenUpLateDoesNotEndTheNextOne`, `TestIdleRouterHoldsNoLeaseUntilItIsRoused`
