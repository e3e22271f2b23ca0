#!/usr/bin/python3
"""A BEGIN that follows another statement of its query string sets its modes, and no store that is reached afterwards warns of it. CONTROL=1 sends BEGIN first."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    app, warnings = connect(c.routers()[0]), []
    app.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("g", "orders", "s1")
    app.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    app.execute("BEGIN; SELECT 1" if CONTROL else "SELECT 1; BEGIN")
    app.execute("INSERT INTO orders VALUES (1)")
    app.execute("COMMIT")
    app.execute("BEGIN READ ONLY; SELECT 1" if CONTROL else "SELECT 1; START TRANSACTION READ ONLY, ISOLATION LEVEL READ COMMITTED")
    refused = answer(app, "INSERT INTO orders VALUES (2)")
    verdict(not warnings and refused == "ERROR 25006", f"expected no warning and 25006, got {warnings} and {refused}")
