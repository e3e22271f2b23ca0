#!/usr/bin/python3
"""A trigger logs an event with nextval() of its own sequence and the label 'customers'. It needs nothing of the table of that name, so the
release must not be refused. CONTROL=1 uses another label."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import own_file, release
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    with connect(c.routers()[0]) as conn:
        conn.execute(f"""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (customer int); CREATE TABLE events (id serial, topic text, about int);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO events VALUES (nextval('events_id_seq'), '{"buyers" if CONTROL else "customers"}', NEW.customer); RETURN NEW; END $$;
            CREATE TRIGGER note BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()""")
    c.split("orders", "orders,events", "s1")
    direct = c.primary("s1")["dsn"]
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs)
        after = answer(connect(direct), "INSERT INTO orders VALUES (1)")
    verdict(not refusal and after == "INSERT 0 1", f"expected the release and then an insert, got {refusal!r} and {after}")
