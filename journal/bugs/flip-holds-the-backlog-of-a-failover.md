# A flip holds the backlog of a failover (N63)

- **Found by** `shop chaos --sale --rate 500 --seed 1 --pairs 0 --targets primary`.
- **How it showed.** A restart of a primary made a flip back off. Its next hold came a second after the failover, with the last of the backlog still to commit, and lasted 416 ms. Those orders took 2.7 s, and the others 2.2.
- **Cause.** The sums in `base/timing` allow for one hold beside a failover. A flip also began its hold while a third store had no primary.
- **Fix.** A flip begins no hold while a store with the schema is failing over, nor for a second afterwards.
- **Test.** `internal/move/cutover/testdata/failover-elsewhere.txt`.
- **Cost.** Each attempt can come up to 3 s later. The mover cannot tell a lease that has lapsed, or its own start, from a failover.
