#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""EXPLAIN (GENERIC_PLAN) takes a statement with parameters and no values."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import answer, cluster, connect, plain, verdict

EXPLAIN = "EXPLAIN (GENERIC_PLAN, COSTS off) "

with cluster(nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute("CREATE TABLE near (id int PRIMARY KEY); CREATE TABLE far (id int PRIMARY KEY, at timestamptz DEFAULT now()); ANALYZE far")
    c.split("g", "far", "s1")
    plans = [EXPLAIN + sql for sql in ("SELECT * FROM near WHERE id = $1", "SELECT * FROM far WHERE id = $1 AND at < $2", "DELETE FROM far WHERE id = $1",
                                       "INSERT INTO far VALUES ($1)", "SELECT now(), pg_backend_pid() FROM near WHERE id = $1",
                                       "SELECT FROM far WHERE id = $1 AND CURRENT_DATE IS NULL")]
    wrong = differs("plans", router, reference, [*plans, "BEGIN", "INSERT INTO near SELECT 1 WHERE now() > '2000-01-01'", *plans, "ROLLBACK",
                                                 "EXPLAIN SELECT * FROM far WHERE id = $1"])
    across = answer(connect(router), EXPLAIN + "SELECT * FROM near JOIN far USING (id) WHERE id = $1")
    verdict(not wrong and across == "ERROR 0A000", f"across stores: {across}")
