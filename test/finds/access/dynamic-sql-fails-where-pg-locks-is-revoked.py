#!/usr/bin/python3
"""A hardened database lets no ordinary role read pg_locks. The sample that routers take of dynamic SQL must not need that of the client,
whose insert would then fail. CONTROL=1 revokes nothing."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    admin = connect(c.routers()[0])
    admin.execute("""CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TABLE orders (id int); CREATE TABLE orders_log (id int);
        GRANT ALL ON orders, orders_log TO clerk;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            EXECUTE format('INSERT INTO %I VALUES ($1)', TG_TABLE_NAME || '_log') USING NEW.id; RETURN NULL; END $$;
        CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()""")
    if not CONTROL:
        admin.execute("REVOKE SELECT ON pg_locks FROM PUBLIC")
    clerk = connect(c.routers()[0], user="clerk", password="pw")
    got = [answer(clerk, "INSERT INTO orders VALUES (1)") for _ in range(3)]
    verdict(got == ["INSERT 0 1"] * 3, f"expected three inserts, got {got}")
