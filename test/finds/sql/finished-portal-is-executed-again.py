#!/usr/bin/python3
"""A portal that has returned all its rows is executed again. PostgreSQL returns none, and gives 55000 only for a command that has no rows."""
import pathlib
import sys

from pair import pair

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "clients"))
from wire import SYNC, Client, bind, execute, parse, query

with pair("CREATE TABLE a_t (id int PRIMARY KEY); INSERT INTO a_t VALUES (1), (2)", s2="") as p:
    ours, theirs = (Client(dsn, timeout=120) for dsn in p.dsns)
    for sql in ("INSERT INTO a_t VALUES (3) RETURNING id", "UPDATE a_t SET id = id RETURNING 1", "DELETE FROM a_t RETURNING 1", "SHOW DateStyle",
                "EXPLAIN (COSTS OFF) SELECT", "INSERT INTO a_t VALUES (3)", "SET work_mem = '5MB'"):
        for rows in 0, 5:
            for step in query("BEGIN"), parse(sql) + bind(portal="p") + execute("p", rows) + SYNC, execute("p", rows) + SYNC, query("ROLLBACK"):
                p.judge(sql, theirs.ask(step), ours.ask(step))
    p.finish()
