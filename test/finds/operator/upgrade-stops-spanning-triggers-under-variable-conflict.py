#!/usr/bin/python3
"""The database has plpgsql.variable_conflict = use_column, and a group has moved for good under format 11. Its trigger, which has no ambiguous name,
writes another store. From the moment that the stores are upgraded, every insert gets 0A000, through the older routers and the new. Nothing warns of
that beforehand, and there is no way back. No fault is needed. CONTROL=1 leaves the setting out.

Breaks U1, B3 and deploy.md's "Old routers serve meanwhile". Cause: the upgrade replaces cleave.require_exact_text (58_handed_triggers.sql), which now
refuses that setting whatever the code is, and does not look at the database's settings first.
"""
from upgrade_kit import OLD, names, restart_as_new, until, use

from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE audit (id int PRIMARY KEY);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()"""


def order(dsn):
    with connect(dsn) as conn:
        return answer(conn, "INSERT INTO orders DEFAULT VALUES")


use(OLD)
with cluster("shared,s1", nodes=1) as c:
    routers = c.routers()
    if not CONTROL:
        connect(routers[0]).execute("ALTER DATABASE app SET plpgsql.variable_conflict = use_column")
    connect(routers[0]).execute(SCHEMA)
    c.split("orders", "orders", "s1")
    store = connect(c.primary("s1")["dsn"])
    assert until(lambda: not store.execute("TABLE cleave.spent_seals").fetchall(), 60)
    assert order(routers[0]) == "INSERT 0 1"
    restart_as_new(c, *names(c, "movers"), "coordinator-2", "router-2")
    got = [order(dsn) for dsn in routers]
    verdict(got == ["INSERT 0 1"] * 2, f"expected the older router and the new to take orders, got {got}")
