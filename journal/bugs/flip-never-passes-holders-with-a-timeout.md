# A flip never passed holders that had a timeout

- **Found by:** A tester of the hot rows' lines.
- **Showed as:** With a line of 2.4 s and a `statement_timeout` of 3 s, the flip did not pass in 25 s.
- **Cause:** [The entrance](../lines.md) let each in after half of its timeout, so the rest of the line was inside the group.
- **Fix:** It leaves them 300 ms. They would have waited as long for the row.
- **Cost:** A first write that takes longer than that, as in the stall, can time out: 3 of 222 did in two runs of five. A line that is longer than the timeout still keeps a flip waiting.
- **Test:** `test/finds/sale/flip-never-passes-holders-with-a-timeout.py`
