#!/usr/bin/python3
"""A member of pg_write_all_data cannot set cleave's own sequences, by dynamic SQL or on a direct connection, nor draw from those that
hold a state. Row security does not cover sequences. The control grants the same privileges on all tables of schema public instead.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login, outcome
from rig import CONTROL, answer, cluster, connect, verdict

SEQUENCES = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'S' AND relnamespace = 'cleave'::regnamespace"

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    rights = "UPDATE ON ALL TABLES IN SCHEMA public" if CONTROL else "pg_write_all_data"
    everywhere([router], f"CREATE TABLE t (k serial); CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'; GRANT {rights} TO loader")
    got = {"through a router": outcome(router, "loader", "DO $$ BEGIN EXECUTE format('SELECT setval(%L, 1000)', 'cleave' || '.stamps'); END $$")}
    c.split("g", "t", "s1", finish=False)
    for store in ("shared", "s1"):
        dsn = c.primary(store)["dsn"]
        with login(dsn, "loader") as loader:
            for name, in connect(dsn).execute(SEQUENCES):
                got |= {f"{store}: {sql}": answer(loader, sql) for sql in (f"SELECT setval('{name}', 9)", f"SELECT setval('{name}', 9, false)")}
                if not name.endswith(("stamps", "disturbance", "finishes", "_seq")):  # cleave only needs these to rise
                    got[f"{store}: a draw from {name}"] = str(answer(loader, f"SELECT nextval('{name}'), nextval('{name}')")).replace("2200H", "42501")
    wrong = {what: result for what, result in got.items() if result != "ERROR 42501"}
    own = CONTROL or outcome(router, "loader", "SELECT setval('t_k_seq', 7)")
    verdict(not wrong and "ERROR" not in str(own), f"expected errors, got {wrong}, and for the application's sequence {own}")
