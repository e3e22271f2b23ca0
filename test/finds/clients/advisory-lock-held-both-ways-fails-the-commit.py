#!/usr/bin/python3
# Expected to fail.
"""A session holds an advisory lock, takes the same one for its transaction, as a shared helper might, and writes a moved table whose trigger notifies.
COMMIT gets 0A000, "cannot PREPARE while holding both session-level and transaction-level locks". No page lists that refusal. There is no fault. Breaks E1 and Q6's list.
Cause: the store that has notified must decide, so the first store, which has the locks, is prepared. CONTROL=1 gives the transaction's lock another key."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('orders', ''); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tell()"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute(SCHEMA)
    c.split("g", "orders", "s1")
    for sql in ("SELECT pg_advisory_lock(7)", "BEGIN", f"SELECT pg_advisory_xact_lock({8 if CONTROL else 7})", "INSERT INTO orders VALUES (1)"):
        app.execute(sql)
    got = answer(app, "COMMIT")
    verdict(got == "COMMIT", f"expected COMMIT, got {got}")
