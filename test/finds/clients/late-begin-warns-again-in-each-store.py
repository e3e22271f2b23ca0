#!/usr/bin/python3
# Expected to fail.
"""A BEGIN that follows another statement of its query string or pipeline is right, and PostgreSQL gives no warning. Through a router, each store that the
transaction reaches afterwards warns "there is already a transaction in progress". There is no fault. Breaks T1, in a notice.
Cause: begin in internal/router/front/txn.go logs such a BEGIN as a change of modes, and each store is sent it after its own, with its notices passed on.
CONTROL=1 sends BEGIN first."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    app, warnings = connect(c.routers()[0]), []
    app.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    app.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    app.execute("BEGIN; SELECT 1" if CONTROL else "SELECT 1; BEGIN")
    app.execute("INSERT INTO orders VALUES (1)")
    app.execute("COMMIT")
    verdict(not warnings, f"expected no warning, got {warnings}")
