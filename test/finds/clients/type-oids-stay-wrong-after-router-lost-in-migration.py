#!/usr/bin/python3
"""A migration makes an enum anew under its old name, and its router is lost in the commit. Once the other store's half has committed
too, every router tells clients the type's new OID.

CONTROL=1 lets the router finish.
"""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    migrator, client = connect(dsns[0]), connect(dsns[1])
    migrator.execute("""CREATE TABLE versions (n int); CREATE TYPE status AS ENUM ('new', 'old'); CREATE TABLE orders (status status); CREATE TABLE lines (n int);
        INSERT INTO orders VALUES ('new');
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON versions INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "orders,lines", "s1")
    for name in ("coordinator-1", "coordinator-2"):  # with them the window is 0.7 s
        c("dev", "stop", name, "--dir", c.dir)
    router, first = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    migrator.execute("""BEGIN; ALTER TYPE status RENAME TO old_status; CREATE TYPE status AS ENUM ('new');
        ALTER TABLE orders ALTER status TYPE status USING status::text::status; DROP TYPE old_status; INSERT INTO versions VALUES (2)""")
    commit = threading.Thread(target=answer, args=(migrator, "COMMIT"), daemon=True)
    commit.start()
    deadline = time.monotonic() + 10
    while not first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        assert time.monotonic() < deadline, "the decider did not begin to commit"
        time.sleep(0.02)
    commit.join() if CONTROL else send(router, signal.SIGKILL)
    for _ in range(20):  # other traffic
        answer(client, "SELECT count(*) FROM lines")
        time.sleep(0.1)
    c.start("coordinator-1")
    answer(client, "SELECT FROM orders")  # waits until the migration is whole
    time.sleep(6)  # a map that is seen to differ is read again after 5 s

    client = connect(dsns[1])
    oid = answer(client, "SELECT 'status'::regtype::oid::int")[0][0]
    told = client.execute("SELECT status FROM orders").description[0].type_code
    result = client.pgconn.exec_params(b"SELECT count(*) FROM orders WHERE status = $1", [b"new"], [oid])
    counted = result.error_message.decode().strip() or result.get_value(0, 0).decode()
    verdict((told, counted) == (oid, "1"), f"the column's type is {oid}, and the router says {told}; a count by a parameter of that type gives: {counted}")
