# Ids showed out of order after a direct draw for an unrelated table

- **Found by:** Reading, when [the watch for outsiders](../outsiders.md) was designed.
- **How it showed:** A direct client locks a hot row that a key refers to, calls `nextval` on a checkout's sequence, and stores the id in a table that the sequence does not otherwise fill. A reader that pages over both tables misses a row.
- **Cause:** The watch was a trigger on the tables that get the ids, and an id can go anywhere.
- **Fix:** The draw itself is counted. From a sequence's first sale `nextval` has a body that lists it, and a flip adds its own check to that body. Identity columns call no function, and keep the trigger.
- **Other options:** A trigger on every table would make a rival of each direct insert into a cart. Taking every draw that is not the queue's for a rival's would fail orders beside any holder.
- **Cost:** A call of PL/pgSQL in every `nextval` of that store, and a write to a sequence for each draw of a direct client from a listed one. `COPY` no longer gathers rows for a table whose `serial` column it fills.
- **Test:** `test/finds/hot/ids-out-of-order-after-direct-draw-for-another-table.py`. All its four rivals were missed before.
