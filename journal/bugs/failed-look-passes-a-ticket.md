# An order with no rival lost its place after 0.2 s

- **Found by:** `TestAnsweringEarlyKeepsItsContract`, once, on saturated cores. An outside test had seen the same.
- **How it showed:** `40001`, saying that another transaction had had the row.
- **Cause:** Not traced. One way was found by reading: a scout took a full pool's `40001` for a lasting error and reported a missing row, and the ticket then met the row's true version.
  A first guess, that its 200 ms for a connection end in that error too, was wrong.
- **Fix:** It looks again after that error. Nothing shows that this was the failure that was seen.
- **Test:** `TestALookIsRepeatedAfterAFullPool`. No cluster test forces it.
