# 'now' in stored text is the store's own time (open for views and functions)

- **Found by:** The project's own records.
- **Showed as:** A text column with `'now'`, cast to a time, differs from the transaction's `now()`.
- **Cause:** PostgreSQL parses the word in the store, where the router never sees it.
- **Fix:** A statement that casts what may be a text to a time now counts as reading the time. In a store whose time is not the transaction's, the value
  goes through `cleave.spelled`, which has a second form that the planner removes for any other type.
- **What is left:** Casts in views and functions, and of whole arrays. A cast of cleave's own from `text` needs a superuser, shows in dumps, and misses PL/pgSQL's assignments.
- **What failed:** Views with such a cast were marked as reading their own store's time. The script's transaction then got `40001` and succeeded at its second try. But one that only read a date from JSON
  through a view in each of two stores got `0A000` every time, so it was not kept. Blocking the move would hit the same views. The first store's views cannot be rewritten, and nothing tells a router that a store has parsed the word.
- **Test:** `test/finds/core/stored-now-is-the-stores-own-time.py`, and `stored-now-in-a-view-is-the-stores-own-time.py`, which is expected to fail.
- **Cost:** Such a statement fixes its transaction's time, as `now()` does.
