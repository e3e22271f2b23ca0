#!/usr/bin/python3
"""A table keeps its triggers in a backup and in a seeded store, although its owner's name begins with cleave_."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

OWNER = "shop_admin" if CONTROL else "cleave_admin"
SCHEMA = f"""
CREATE ROLE {OWNER};
CREATE TABLE orders (id int PRIMARY KEY, cents int);
CREATE TABLE order_log (id int);
CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.order_log VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER logged AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_order();
ALTER TABLE orders OWNER TO {OWNER};
INSERT INTO orders VALUES (1, 10);
"""

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute(SCHEMA)
    script = c.dir.parent / "backup.sql"
    c("backup", script)
    assert restore(target, script).returncode == 0
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders,order_log")
    move = c("move", "orders", "--to", "s1", check=False)
    print("move: exit", move.returncode, move.stderr.strip()[-400:])
    if move.returncode == 0:
        print("flip: exit", c("flip", "orders", check=False).returncode)
    got = []
    for conn in (ours, connect(target)):
        conn.execute("INSERT INTO orders VALUES (2, 20)")
        got.append(answer(conn, "SELECT id FROM order_log ORDER BY 1"))
    verdict(got == [[(1,), (2,)]] * 2, f"expected log rows 1 and 2; got {got[0]} through the router, and {got[1]} in the restored database")
