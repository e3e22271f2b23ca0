#!/usr/bin/python3
"""A materialized view moves with a group that no new foreign key crosses. Routers once went on looking for it in the first store. And a
transaction that refreshed it CONCURRENTLY and wrote another store could not commit. CONTROL=1 leaves the flip out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("""CREATE TABLE clicks (id int PRIMARY KEY); CREATE TABLE notes (id int); INSERT INTO clicks VALUES (1);
        CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS n FROM clicks; CREATE UNIQUE INDEX ON totals (n)""")
    c("group", "create", "g", "--owner", "g", "--tables", "clicks")
    app.execute("TABLE totals")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        c("flip", "g")
    got = [answer(app, "TABLE totals")]
    c("group", "create", "other", "--owner", "other", "--tables", "notes")  # which has routers load the catalog in any case
    got += [answer(app, sql) for sql in ("INSERT INTO clicks VALUES (2)", "BEGIN", "INSERT INTO notes VALUES (1)",
                                         "REFRESH MATERIALIZED VIEW CONCURRENTLY totals", "COMMIT", "TABLE totals")][-2:]
    verdict(got == [[(1,)], "COMMIT", [(2,)]], str(got))
