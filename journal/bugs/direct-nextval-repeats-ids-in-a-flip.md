# A direct client's nextval repeated ids in a flip

- **Found by:** A reading of the flip's steps, by a model.
- **How it showed:** A client that bypassed the routers drew ten ids that the new owner then gave again.
- **Cause:** The hand-over reads the sequences, and they are used up only when the old copy is retired. Nothing fences `nextval` in between.
- **Fix:** If the store has direct clients, the fence gives `nextval` [a body as `setval` has](direct-setval-in-old-store-is-lost.md), until the flip ends. The
  hand-over first ends the direct transactions that have drawn. `cleave check` blocks the flip if it sees such a client.
- **Not chosen:** `ALTER SEQUENCE` in the hand-over would leave no gap, but makes a file for each sequence inside the stall, whenever a monitor is connected.
- **Test:** `test/finds/moves/direct-nextval-repeats-ids-in-a-flip.py`, and `TestNoDirectClientDrawsBehindTheFence`.
- **Cost:** Two PL/pgSQL calls for each `nextval` in that store, for the length of the stall.
- **What is left:** A transaction that was open before the fence and takes no new lock does not hear of the new body. Nor is there one for the store's first
  direct client, if it connects during the stall.
