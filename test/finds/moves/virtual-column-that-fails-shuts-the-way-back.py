#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""PostgreSQL stores a row whose virtual column fails when it is read. Such a row moves, and moves back, in a table with a key or without."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

TABLES = {"advert": "PRIMARY KEY", "impression": ""}

with cluster(nodes=1, routers=1) as c:
    with connect(c.primary("shared")["dsn"]) as direct:  # a router cannot parse this
        for table, key in TABLES.items():
            direct.execute(f"""CREATE TABLE {table} (id int {key}, cost int, clicks int, per_click int GENERATED ALWAYS AS (cost / clicks) VIRTUAL);
                INSERT INTO {table} VALUES (1, 100, 0), (2, 100, 0)""")
    c("group", "create", "g", "--owner", "g", "--tables", ",".join(TABLES))
    moved = c("move", "g", "--to", "s1", check=False)
    if moved.returncode:
        verdict(False, moved.stderr[-250:])
    c("flip", "g")
    conn = connect(c.routers()[0])
    for table in TABLES:
        conn.execute(f"INSERT INTO {table} VALUES (3, 100, 0); UPDATE {table} SET cost = 7 WHERE id = 1; DELETE FROM {table} WHERE id = 2; ALTER TABLE {table} ADD note text")
    back = c("reverse", "g", check=False, timeout=90)
    rows = [answer(conn, f"SELECT id, cost FROM {table} ORDER BY 1") for table in TABLES]
    verdict(back.returncode == 0 and rows == [[(1, 7), (3, 100)]] * 2, f"{rows} {back.stderr[-250:]}")
