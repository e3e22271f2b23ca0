# A direct client's setval in the old store was lost (K2)

- **Found by:** A reading of the manual against its promises, by a model.
- **How it showed:** `setval`, sent straight to a store that the sequence had left, succeeded and changed nothing that mattered. `nextval` there then gave ids that
  the owner gave too.
- **Cause:** `do_setval` consults only a privilege, the sequence's bounds and its page. None of those binds a superuser and leaves the catalog true.
- **Fix:** The planner inlines any function whose row in `pg_proc` says SQL, and asks nothing about built-in ones. Once a database is split, `setval`'s two rows get
  a body that enters the sequence's group first. So it is refused in a placeholder, for every role, and a flip waits for one in the owner. The body's functions
  are in `pg_catalog`, so no dump has them and `setval` outlives `DROP SCHEMA cleave`. The SQL that removes cleave takes them away.
- **A first version** left the body's functions open to a role that may not call `setval`, as an outside test found. They now have its privileges.
- **Not chosen:** Carrying the value to the owner afterwards would come after ids had been drawn there. A body that calls `setval` again would recur without end
  under JIT, which reads the same rows.
- **Test:** `test/finds/moves/direct-setval-in-old-store-is-lost.py`, and `TestSetvalOnAnOldCopyIsRefused` for other forms, roles and phases.
- **Cost:** Two PL/pgSQL calls for each `setval`, and two changed rows of `pg_proc`. `pg_upgrade` drops them, and `cleave reconcile` or the next move brings them
  back.
- **The fast path (N8)** plans nothing, and finds the function in C by its OID. Whatever makes it refuse a function also stops the planner's inlining. But drivers send its arguments in binary, so `regclass` has a receive function that makes the same check
  when there is no query (`test/finds/moves/fast-path-setval-in-old-store-is-lost.py`). That costs a PL/pgSQL call for each binary `regclass`.
- **In text** its arguments pass the input function, [which is wrapped too](fast-path-setval-in-text-is-lost.md).
