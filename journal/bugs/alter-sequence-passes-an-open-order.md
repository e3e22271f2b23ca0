# ALTER SEQUENCE neither waited for an open order nor failed it

- **Found by:** The project's own reading of shared draws.
- **How it showed:** A sequence was restarted while an order with one of its ids was open, and the order then committed. On one PostgreSQL the restart waits.
- **Cause:** A draw in a rehearsal keeps no lock on its sequence. The router noted a plain `ALTER SEQUENCE` for deferred inserts only. It missed one in dynamic SQL or from a direct client,
  an id asked for by `SELECT nextval`, and any change after the insert had run or its batch had begun.
- **Fix:** The store notes the change in the DDL's own transaction, and the router notes `TRUNCATE ... RESTART IDENTITY`. Whatever commits the order first locks its sequences, and then reads the notes.
  `ALTER SEQUENCE` through a router also waits 1.3 s for the open orders, as `ALTER TABLE` does.
- **A fault of the fix,** found by an outside test, run by a model: the note drew its number in the client's backend, and `lastval()` then gave that. It now sets the sequence under a lock.
- **Cost:** A lock for each sequence in each batch. An order that asked for an id in a rush, and defers nothing in that store, takes a round trip and a vote there.
- **Test:** `test/finds/hot/alter-sequence-passes-an-open-order.py`.
