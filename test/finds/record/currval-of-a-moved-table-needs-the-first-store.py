#!/usr/bin/python3
# Expected to fail.
"""While the first store is down, an insert into a moved table works, but currval of its sequence waits 10 s and gets 40001. Breaks T13.

So a client that fetches its new id by currval, as PDO's lastInsertId does, can write to no store. The manual's list of what waits for the first store lacks this.
sequences.Tracker.readableSequence (internal/router/sequences/sequences.go) looks the name and the right up by a catalog query, which goes to the first store.
CONTROL=1 leaves the first store up.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

ORDER = ["BEGIN", "INSERT INTO orders (n) VALUES (1)", "SELECT currval('orders_id_seq')", "COMMIT"]

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE orders (id serial PRIMARY KEY, n int); CREATE TABLE unrelated (n int)")
    c.split("sales", "orders", "s1")
    for sql in ORDER:
        app.execute(sql)
    if not CONTROL:
        c.kill("shared-1")
        assert answer(app, "SELECT FROM unrelated") == "ERROR 40001"
    assert answer(app, "INSERT INTO orders (n) VALUES (1) RETURNING id") == [(2,)]
    got, expected = [answer(app, sql) for sql in ORDER], ["BEGIN", "INSERT 0 1", [(3,)], "COMMIT"]
    verdict(got == expected, f"expected {expected}, got {got}")
