#!/usr/bin/python3
"""A statement that removes or locks a parent waits for a new child, and a migration replaces or drops their key meanwhile. It succeeds, or gets an error
that clients retry. CONTROL=1 leaves the migration out.
"""
from concurrent.futures import ThreadPoolExecutor

from common import until
from rig import CONTROL, answer, cluster, connect, verdict

REPLACE = "ALTER TABLE #_orders DROP CONSTRAINT fk, ADD CONSTRAINT fk FOREIGN KEY (customer) REFERENCES #_customers ON DELETE SET NULL"
CASES = {
    "deleted": (REPLACE, "DELETE FROM #_customers WHERE id = 1"),
    "dropped": ("ALTER TABLE #_orders DROP CONSTRAINT fk", "DELETE FROM #_customers WHERE id = 1"),
    "renumbered": (REPLACE, "UPDATE #_customers SET id = 2"),
    "locked": (REPLACE, "BEGIN; SELECT FROM #_customers FOR UPDATE; COMMIT"),
}

with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(2) as pool:
    dsn, got = c.routers()[0], {}
    connect(dsn).execute("".join("""CREATE TABLE #_customers (id int PRIMARY KEY); INSERT INTO #_customers VALUES (1);
        CREATE TABLE #_orders (customer int CONSTRAINT fk REFERENCES #_customers ON DELETE CASCADE ON UPDATE CASCADE);""".replace("#", name) for name in CASES))
    c.split("g", "*_customers", "s1")
    store = connect(c.primary("shared")["dsn"])

    def await_waiters(count: int) -> None:
        until(lambda: store.execute("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query !~ 'try_exclude'").rowcount >= count, 30, "nothing waits")

    for name, (ddl, sql) in CASES.items():
        with connect(dsn) as buyer, connect(dsn) as migrator, connect(dsn) as app:
            buyer.execute(f"BEGIN; INSERT INTO {name}_orders VALUES (1)")
            migration = pool.submit(answer, migrator, "SELECT 1" if CONTROL else ddl.replace("#", name))
            await_waiters(1 - CONTROL)
            statement = pool.submit(answer, app, sql.replace("#", name))
            await_waiters(2 - CONTROL)
            buyer.execute("COMMIT")
            got[name] = migration.result(), statement.result()
    verdict(not any(str(a).startswith("ERROR") and a not in ("ERROR 40001", "ERROR 40P01") for pair in got.values() for a in pair), f"the migration and the statement: {got}")
