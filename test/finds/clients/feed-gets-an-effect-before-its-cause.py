#!/usr/bin/python3
# Expected to fail.
"""A checkout writes an order in one store and an invoice in another. A second client sees the order, and then records its dispatch beside the invoices. That store's
feed gets the dispatch first and the invoice afterwards, which no reader of one PostgreSQL could. It takes no fault, only a late COMMIT PREPARED, which the script
forces by pausing the checkout's router. Breaks F1.
Cause: Tx.WritesCrossed in internal/router/txn/barrier.go makes a commit pass the barrier only if its own tables are marked. Queries mark the tables that they read
together, but a publication marks none. CONTROL=1 lets the checkout finish first."""
import pathlib
import signal
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import make_logical, poll, until
from rig import CONTROL, answer, cluster, connect, send, verdict

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, state text); INSERT INTO orders SELECT n, 'cart' FROM generate_series(1, 20) n;
CREATE TABLE invoices (what text, id int PRIMARY KEY); CREATE TABLE dispatches (what text, id int PRIMARY KEY); CREATE TABLE latch (id int PRIMARY KEY); INSERT INTO latch VALUES (1);
CREATE FUNCTION pass_latch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM latch FOR SHARE; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER pass_latch AFTER UPDATE ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass_latch()"""


def checkout(n: int) -> None:
    for sql in ("BEGIN", f"UPDATE orders SET state = 'paid' WHERE id = {n}", f"INSERT INTO invoices VALUES ('invoice', {n})", "COMMIT"):
        answer(buyer, sql)


with cluster("shared,s1", nodes=1) as c:
    make_logical(c)
    buyer, clerk = (connect(dsn) for dsn in c.routers())
    buyer.execute(SCHEMA)
    c.split("billing", "invoices,dispatches", "s1")
    first, billing = connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])
    billing.execute("CREATE PUBLICATION billing FOR TABLE invoices, dispatches")
    checkout(20)
    billing.execute("SELECT pg_create_logical_replication_slot('billing', 'pgoutput')")
    router = [c.status()["routers"][0]["pid"]]
    for n in range(1, 6):
        first.execute("BEGIN; SELECT FROM latch FOR UPDATE")
        late = threading.Thread(target=checkout, args=[n])
        late.start()
        assert until(lambda: billing.execute("SELECT FROM pg_prepared_xacts").rowcount and first.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        if not CONTROL:
            c.paused = router
            send(router, signal.SIGSTOP)
        first.execute("COMMIT")
        if CONTROL:
            late.join()
        if until(lambda: answer(clerk, f"SELECT state FROM orders WHERE id = {n}") == [("paid",)], 5):
            answer(clerk, f"INSERT INTO dispatches VALUES ('dispatch', {n})")
        c.resume()
        late.join()
        assert until(lambda: not billing.execute("SELECT FROM pg_prepared_xacts").rowcount)
        got = [what for _, what, _ in poll(c.primary("s1")["dsn"], "billing", "billing")]
        if got == ["dispatch", "invoice"]:
            break
    verdict(got != ["dispatch", "invoice"], f"expected the feed to have the invoice before the dispatch, got {got}")
