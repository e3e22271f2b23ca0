#!/usr/bin/python3
"""A statement that waits for a migration runs what that has defined. A setting that a new trigger makes reaches no other session (S7), and a
view's new table shows the other half of a transaction that the client has seen (P6). CONTROL=1 migrates first.
"""
import threading
from typing import Any

from common import SHOP, lose_router_in_commit, stop, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    client, other, migration = (connect(c.routers()[1]) for _ in range(3))
    client.execute(SHOP + """; CREATE TABLE logins (n int); CREATE TABLE old (id int); CREATE VIEW bills AS TABLE old;
        CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', '7', false); RETURN NULL; END $$""")
    c.split("g", "orders", "s1")
    first = connect(c.primary("shared")["dsn"])

    def migrate(ddl: str) -> None:
        migration.execute(f"BEGIN; {ddl}" + "; COMMIT" * CONTROL)

    def behind(sql: str) -> Any:
        got: list[Any] = []
        waiter = threading.Thread(target=lambda: got.append(answer(client, sql)))
        waiter.start()
        until(lambda: got or first.execute("SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted").rowcount, 30, "nothing waits")
        migration.execute("COMMIT")
        waiter.join()
        return got[0]

    migrate("CREATE TRIGGER enter AFTER INSERT ON logins EXECUTE FUNCTION enter()")
    behind("INSERT INTO logins VALUES (1)")
    tenant = answer(other, "SELECT coalesce(current_setting('app.tenant', true), '') FROM logins")
    client.execute("BEGIN; DELETE FROM orders; NOTIFY makes_this_store_decide; DELETE FROM invoices; COMMIT")  # so they are crossed
    stop(c, "coordinator-1", "coordinator-2")
    migrate("CREATE OR REPLACE VIEW bills AS TABLE invoices")
    lose_router_in_commit(c, "s1")
    orders = answer(client, "TABLE orders")
    bills = behind("TABLE bills")
    verdict(tenant == [("",)] and bills in (orders, "ERROR 40001"), f"another session has the tenant {tenant}; after the orders {orders}, the bills are {bills}")
