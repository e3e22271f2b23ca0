#!/usr/bin/python3
"""A flip without --evict cancels a row's waiters so that they run again. One that has already sent a notice or a few kB of rows cannot,
and gets 40001, even if the flip then backs off. The control's statements send nothing before they wait."""
import pathlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict


def work(client: int) -> list[str]:
    rows = "owner = 99" if CONTROL else f"owner IN ({client}, 99)"
    sql = f"SELECT * FROM items WHERE {rows} ORDER BY id FOR UPDATE" if client % 2 else f"UPDATE items SET n = n + 1 WHERE {rows}"
    failed = []
    with connect(dsn) as conn:
        while not stop.is_set():
            conn.execute("BEGIN")
            if str(got := answer(conn, sql)).startswith("ERROR"):
                failed.append(f"{sql[:6]} {got}")
            time.sleep(0.04)
            conn.execute("COMMIT")
    return failed


with cluster(nodes=1, routers=1) as c, ThreadPoolExecutor(25) as pool:
    dsn, stop = c.routers()[0], threading.Event()
    connect(dsn).execute("""CREATE TABLE items (id int PRIMARY KEY, owner int, n int, note text);
        INSERT INTO items SELECT i, i / 200, 0, repeat('x', 100) FROM generate_series(0, 4799) i; INSERT INTO items VALUES (9999, 99, 0);
        CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'changed'; RETURN new; END $$;
        CREATE TRIGGER say BEFORE UPDATE ON items FOR EACH ROW WHEN (new.id % 200 = 0) EXECUTE FUNCTION say()""")
    c("group", "create", "g", "--owner", "g", "--tables", "items")
    c("move", "g", "--to", "s1")
    clients = pool.map(work, range(24))
    time.sleep(2)
    flip, deadline = pool.submit(c, "flip", "g", check=False), time.monotonic() + 10
    while not flip.done() and time.monotonic() < deadline:
        time.sleep(0.1)
    stop.set()
    failed = sum(clients, [])
    verdict(not failed, f"expected no failure in a flip, got {len(failed)}: {set(failed)}")
