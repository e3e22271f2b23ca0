# A sale's statements wait for up to 40 s in an outage

- **Found by:** An outside test, whose orders ended 23 and 27 s into one. [The mixed day](../mixed-traffic.md) repeated it.
- **Showed as:** Statements of 20-40 s, where the manual says 10.
- **Cause:** Each step had its own 10 s: the wait for a shared pipeline, that pipeline, and then running the statement at once.
- **Fix:** A statement that needs a store which is down is interrupted once it is 10 s old, whatever it waits for. A shared pipeline then stops waiting too.
- **Cost:** A reading of the clock for each statement that is not a plain one.
- **Test:** `test/finds/sale/orders-wait-half-a-minute-in-an-outage.py`
