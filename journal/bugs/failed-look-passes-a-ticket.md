# An order with no rival lost its place after 0.2 s

- **Found by:** `TestAnsweringEarlyKeepsItsContract`, once, on saturated cores. An outside test had seen the same.
- **How it showed:** `40001`, saying that another transaction had had the row.
- **Cause:** By reading. A scout waits 200 ms for a connection. It took the error for a lasting one, and reported a missing row. The ticket then met the row's true version.
- **Fix:** It looks again.
- **Test:** `TestALookIsRepeatedAfterALapsedLeaseOrAFullPool`. No cluster test forces it.
