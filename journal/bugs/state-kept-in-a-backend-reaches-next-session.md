# State in a backend's memory reached the next session

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** With no split, a session read another's PL/Perl `%_SHARED`, committed under its replication origin, or stored an ISBN under its `isn_weak`.
- **Cause:** Only `LOAD` and `dblink_connect` pinned a connection for good.
- **Fix:** So do those two functions, and any in another language whose source uses that language's globals.
- **Test:** `test/finds/sql/state-kept-in-a-backend-reaches-next-session.py`, and `TestFunctionsThatKeepState`.
- **Cost:** Such a session holds a pooled connection until it ends.
- **Missed at first:** code in C, which a router cannot read. Any volatile function in C or an unknown language now pins, unless its extension is on a list. One that returns a `uuid` does not, since a default such as `uuid_generate_v7()` would give every writer a connection. Each language also has its own pattern now: Python's `state % 2` had matched Perl's.
