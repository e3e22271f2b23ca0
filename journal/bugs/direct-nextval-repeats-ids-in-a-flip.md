# A direct client's nextval repeated ids in a flip

- **Found by:** A reading of the flip's steps, by a model.
- **How it showed:** A client that bypassed the routers drew ten ids that the new owner then gave again.
- **Cause:** The hand-over reads the sequences, and they are used up only when the old copy is retired. Nothing fences `nextval` in between.
- **Fix:** The fence gives `nextval` [a body as `setval` has](direct-setval-in-old-store-is-lost.md), until the flip ends. The hand-over first ends the direct
  transactions that have drawn. One that is open and has not drawn may not have heard of the body. If there is such a one, the hand-over gives each sequence a
  new file and uses it up, which a rollback undoes. `cleave check` blocks the flip if it sees a direct client draw.
- **What failed:** At first there was a body only if the store had direct clients at the fence. That missed one that connected in the stall.
- **Three faults of the second fix** were found by an outside test. An open reader of `pg_sequences` kept the hand-over from its locks, and many sequences did not fit in
  a stall. After 50 ms of either the direct transactions are ended instead (`flip-backs-off-for-reader-of-pg-sequences.py`, `flip-of-many-sequences-backs-off-beside-direct-client.py`).
  And that view showed the used-up value; a router now holds such a read through a flip, as it
  does any other (`pg-sequences-shows-used-up-sequence-in-flip.py`).
- **Not chosen:** New files in every hand-over need no body, but a group of many sequences might never fit in a stall, and any open reader of `pg_sequences` would
  block the flip. A plain `setval` there would outlive a hand-over that fails.
- **Test:** `test/finds/moves/direct-nextval-repeats-ids-in-a-flip.py`, `TestNoDirectClientDrawsBehindTheFence` and `TestNoDirectClientDrawsAfterTheHandOver`.
- **Cost:** The old owner's connections plan anew in each stall, in which each `nextval` there costs two PL/pgSQL calls. Beside an open direct transaction,
  the stall has an `ALTER SEQUENCE` for each sequence.
