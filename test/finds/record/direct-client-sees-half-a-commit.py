#!/usr/bin/python3
# Expected to fail.
"""A client that has seen a cross-store transaction in one store, before it is acknowledged, misses the rest on a direct connection to the other."""
import os
import pathlib
import sys
import tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

with tempfile.TemporaryDirectory() as traps:
    os.environ["CLEAVE_CRASHPOINTS"] = traps
    with cluster("shared,s1", nodes=1, routers=1) as c:
        conn, stores = connect(c.routers()[0]), [connect(c.primary(name)["dsn"]) for name in ("s1", "shared")]
        conn.execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
        c.split("g", "orders", "s1")
        status = c.status()
        for member in status["coordinators"] + status["movers"]:  # none may finish the commit
            c.kill(member["name"])
        pathlib.Path(traps, "commit.decided").write_text("kill")
        answer(conn, "INSERT INTO orders SELECT 1 FROM pg_notify('decider', ''); INSERT INTO invoices VALUES (1)")
        got = [answer(store, f"TABLE {table}") for store, table in zip(stores, ("orders", "invoices"))]
        verdict(got != [[(1,)], []], f"expected both rows, neither or an error, got {got}")
