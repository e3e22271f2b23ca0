# After a lull, orders that update a second hot table all failed

- **Found by:** A generated checkout, which is shown ids between its updates of two tables.
- **How it showed:** 7 of the 8 orders that began together got `40001`.
- **Cause:** The queue forgets a row after a second, and dates a version by the snapshots of its earlier looks. With none since the lull, the second row seemed to have changed
  after the tickets' ids were drawn. Each order then drew again, between its rivals' draws.
- **Fix:** Such a ticket's first ids wait for a recent snapshot of the other table's store.
- **Test:** `go test ./test/checkouts -run ThroughACluster -exactly -with returning=star,order=stock-first,second-counter=product`.
