#!/usr/bin/python3
"""Busy roles share a store's connections, so that it refuses no login, and none of their transactions fails. CONTROL=1 uses one role."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

ROLES, CLIENTS = [f"team_{i}" for i in range(1 if CONTROL else 9)], 20

with cluster("shared", nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("".join(f"CREATE ROLE {role} LOGIN PASSWORD 'secret';" for role in ROLES))
    c("psql", "shared", "--", "-c", "ALTER SYSTEM SET max_connections = 160")
    c("dev", "down", "--dir", c.dir)
    with (c.dir / "cluster.yaml").open("a") as file:
        file.write(f"pool: {{size: {CLIENTS}}}\n")
    c("dev", "up", "--dir", c.dir)
    dsn = c.routers()[0]
    clients = [connect(dsn, user=role, password="secret") for role in ROLES for _ in range(CLIENTS)]
    with ThreadPoolExecutor(len(clients)) as pool:
        def play(some: list) -> list:
            return list(pool.map(lambda conn: [answer(conn, sql) for sql in ("BEGIN", "SELECT pg_sleep(0.5)", "COMMIT")][-1], some))

        ends = [end for i in range(0, len(clients), CLIENTS) for end in play(clients[i:i + CLIENTS])]  # each leaves its connections free
        ends += play(clients)
    refused = (c.dir / "logs" / "shared-1.log").read_text().count("remaining connection slots")
    verdict(refused == 0 and set(ends) == {"COMMIT"}, f"the store refused {refused} logins, and {ends.count('COMMIT')} of {len(ends)} transactions committed")
