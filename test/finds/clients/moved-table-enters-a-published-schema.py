#!/usr/bin/python3
"""A moved table, or a new partition of one, is refused a schema that the first store publishes, since no feed would have its changes."""
from feedkit import make_logical
from rig import answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    make_logical(c)
    conn = connect(c.routers()[0])
    conn.execute("""CREATE SCHEMA fed; CREATE SCHEMA quiet; CREATE PUBLICATION changes FOR TABLES IN SCHEMA fed;
        CREATE TABLE item (id int); CREATE TABLE stays (id int); CREATE TABLE log (id int) PARTITION BY LIST (id)""")
    c.split("g", "item,log", "s1")
    expected = {
        "ALTER TABLE item SET SCHEMA fed": "ERROR 0A000", "CREATE TABLE fed.rest PARTITION OF log DEFAULT": "ERROR 0A000",
        "ALTER TABLE item SET SCHEMA quiet": "ALTER TABLE", "ALTER TABLE stays SET SCHEMA fed": "ALTER TABLE", "CREATE TABLE fed.born ()": "CREATE TABLE",
    }
    got = {sql: answer(conn, sql) for sql in expected}
    verdict(got == expected, f"expected {expected}, got {got}")
