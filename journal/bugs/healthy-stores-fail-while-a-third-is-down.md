# Healthy stores failed while a third was down

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** Joins and `REPEATABLE READ` got `40001` after 10 s, with nothing in doubt.
- **Cause:** A cut needed the gate of every store that had decided for its tables.
- **Fix:** A prepared participant holds a shared lock for its decider and each of its tables. A cut that cannot reach a decider takes those locks in
  the stores that it reads, which keeps that decider's commits out as well as its gate would. Withdrawing the marks was dropped, since routers
  remember them without asking.
- **Test:** `test/finds/stores/healthy-stores-fail-while-a-third-is-down.py`
- **Cost:** A lock for each table at `PREPARE`. Cuts wait until the outage is 3 s old.
