# A failover ended a session in another store, if its statement raised a notice

- **Found by:** an outside test of the [wait for draws](id-of-unfinished-statement-is-given-twice.md), run by a model. That fix had caused it.
- **How it showed:** A transaction drew an id in a store that then failed over, and got a notice in the first store. The session lost its temporary tables and advisory locks.
- **Cause:** When the draws were lost, the router closed the running statement's connection, wherever that was.
- **Fix:** It reads the rest of the answer, drops it, and gives `40001`. Only a lone statement's connection is closed, and then not one that has a session's state, unless the statement commits by itself.
- **Test:** `test/finds/stores/failover-elsewhere-ends-session-that-gets-a-notice.py`.
- **Cost:** Such a statement runs to its end before it fails.
