#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""From the moment of DDL on a direct connection with event triggers off, statements give one PostgreSQL's answers, unless it is refused.

A new trigger leaves a setting for its session. Once a unique index has gone, a read by its key finds a second row that a commit across
stores has added, also before that has reached its store. CONTROL=1 sends the DDL through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "core"))
from common import SHOP, lose_router_in_commit, stop
from rig import CONTROL, answer, cluster, connect, unwatched, verdict

READS = {
    "SELECT id FROM invoices WHERE id = 1": [(1,), (1,)],
    "UPDATE invoices SET paid = true WHERE id = 1": "UPDATE 2",
    "SELECT i.id FROM orders o JOIN invoices i USING (id) WHERE o.id = 1": [(1,), (1,)],
}

with cluster(nodes=1) as c:
    client, wrong = connect(c.routers()[1]), []
    client.execute(SHOP + """; ALTER TABLE invoices DROP CONSTRAINT invoices_pkey, ADD paid bool; CREATE TABLE visits (id int); CREATE TABLE logins (id int);
        CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.last', TG_TABLE_NAME, false); RETURN NULL; END $$""")
    c.split("g", "orders,visits", "s1")
    admin = {store: client if CONTROL else connect(c.primary(store)["dsn"], options="-c event_triggers=off") for store in ("shared", "s1")}

    for store, table, other in (("s1", "visits", "logins"), ("shared", "logins", "visits")):
        if answer(admin[store], f"CREATE TRIGGER enter AFTER INSERT ON {table} EXECUTE FUNCTION enter()") != "ERROR 0A000":
            client.execute(f"INSERT INTO {table} VALUES (1)")
            if answer(client, f"SELECT current_setting('app.last', true), count(*) FROM {other}")[0][0] != table:
                wrong.append(f"the trigger on {table}")

    client.execute("CREATE TABLE calls (id int); CREATE TRIGGER enter AFTER INSERT ON calls EXECUTE FUNCTION enter(); ALTER TABLE calls DISABLE TRIGGER enter")
    if answer(admin["shared"], "ALTER TABLE calls ENABLE TRIGGER enter") != "ERROR 0A000":
        client.execute("INSERT INTO calls VALUES (1)")
        if answer(client, "SELECT current_setting('app.last', true), count(*) FROM visits")[0][0] != "calls":
            wrong.append("the trigger that was enabled")

    def drop(conn, ddl):
        if CONTROL:
            return conn.execute(ddl)
        unwatched(conn, ddl)
        conn.execute("DELETE FROM cleave.strays")  # or statements would wait for a coordinator's survey

    for conn in admin.values():
        conn.execute("SET event_triggers = on")
    stop(c, "coordinator-1", "coordinator-2")
    for sql, expected in READS.items():
        client.execute("BEGIN; DELETE FROM orders; NOTIFY makes_this_store_decide; DELETE FROM invoices; INSERT INTO invoices VALUES (1); COMMIT")
        client.execute("CREATE UNIQUE INDEX once ON invoices (id)")
        admin["shared"].execute("DELETE FROM cleave.marks WHERE relation !~ '^public'; SELECT cleave.touch()" if not CONTROL else "")  # those of DDL, which last 10 s
        client.execute(sql)
        drop(admin["shared"], "DROP INDEX once")
        lose_router_in_commit(c, "s1")
        if (got := [answer(client, "TABLE orders"), answer(client, sql)]) != [[(1,)], expected]:
            wrong.append(f"{sql}: {got}")
        stop(c, "router-1")
        c.start("router-1")
        drop(admin["s1"], "DROP INDEX IF EXISTS once")
    verdict(not wrong, f"these differ from one PostgreSQL: {wrong}")
