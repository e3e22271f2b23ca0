#!/usr/bin/python3
"""A cluster that is restored from pgBackRest's repository shows one moment: every order from before the point, none from after it, none in
part, no child without its parent, and one owner for each group, whose other copy follows.

One point is taken amid orders and flips, after a primary has been lost with log that it could not archive. Another is taken with a flip half done and
a commit in doubt.
"""
import contextlib
import itertools
import json
import os
import pathlib
import shutil
import subprocess
import threading

import psycopg
from kit import expect, finish, repository, until
from rig import CLEAVE, answer, cluster, connect

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 1000000); CREATE TABLE memo (id int);
    CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE orders_memo (id int); CREATE TABLE invoices (id serial PRIMARY KEY, order_id int REFERENCES orders)"""
WHOLE = """SELECT (SELECT 1000000 - n FROM stock) = (SELECT count(*) FROM orders), (SELECT count(*) FROM memo) = (SELECT count(*) FROM orders_memo),
    ARRAY(SELECT id FROM orders ORDER BY 1) = ARRAY(SELECT order_id FROM invoices ORDER BY 1)"""
ids, acknowledged, done = itertools.count(1), [], threading.Event()


def order(conn):
    n = next(ids)
    for sql in "BEGIN", f"INSERT INTO orders VALUES ({n})", f"INSERT INTO invoices (order_id) VALUES ({n})", "UPDATE stock SET n = n - 1 WHERE id = 1", "COMMIT":
        conn.execute(sql)
    acknowledged.append(n)


def sell():
    while not done.wait(0.01):
        with contextlib.suppress(psycopg.Error), connect(dsn) as conn:
            while not done.wait(0.01):
                order(conn)


def flip():
    while not flipped_enough.is_set():
        c("reverse", "billing", check=False)
        c("flip", "billing", check=False)


def sell_more():
    sold = len(acknowledged)
    until(lambda: len(acknowledged) > sold + 20)


def take_point():
    before = set(acknowledged)
    return json.loads(until(lambda: c("restore-point", "create", "--json", check=False, timeout=400).stdout))["name"], before, next(ids)


def stop(*names):
    for name in names:
        c("dev", "stop", name, "--dir", c.dir)


def name_archive(name):
    c("dev", "down", "--dir", c.dir)
    (c.dir / "cluster.yaml").write_text(f"{original}archive: {{name: {name}, pgbackrest: {conf}, point_every: 5s}}\n")


def restore(name, point, before, after):
    name_archive(name)
    expect("a restore over data", 1, c("restore", "--from", "live", "--to", point, check=False).returncode)
    for member in (c.dir / "data").iterdir():
        shutil.rmtree(member)
    c("restore", "--from", "live", "--to", point, timeout=400)
    c("dev", "up", "--dir", c.dir)
    conn = connect(dsn)
    until(lambda: isinstance(answer(conn, WHOLE), list))
    expect(f"{name}: whole", [(True, True, True)], answer(conn, WHOLE))
    found = {n for n, in conn.execute("TABLE orders")}
    expect(f"{name}: lost, and too late", (set(), set()), (before - found, {n for n in found if n > after}))
    order(conn)
    c("move", "billing", "--to", "s1")
    order(conn)
    expect(f"{name}: the copies are equal", 0, c("verify", "billing", check=False).returncode)
    owners = [answer(connect(c.primary(s)["dsn"]), "SELECT count(*) FROM cleave.authority WHERE state = 'owner'")[0][0] for s in ("shared", "s1")]
    expect(f"{name}: owners", 2, sum(owners))


with repository() as conf:
    repo = os.environ["CLEAVE_CRASHPOINTS"] = str(conf.parent)
    with cluster("shared,s1", nodes=3, routers=1) as c:
        dsn, original = c.routers()[0], (c.dir / "cluster.yaml").read_text()
        name_archive("live")
        c("dev", "up", "--dir", c.dir)
        connect(dsn).execute(SCHEMA)
        c.split("sales", "orders*", "s1")
        c.split("billing", "invoices", "s1", finish=False)
        until(lambda: c("restore-point", "list").stdout and c("restore-point", "create", check=False).returncode == 0)
        expect("a restore into its own archive", 1, c("restore", "--from", "live", "--to", "latest", check=False).returncode)

        sellers = [threading.Thread(target=sell, daemon=True) for _ in range(4)]
        for seller in sellers:
            seller.start()
        conf.chmod(0)
        for _ in range(2):
            sell_more()
            connect(c.primary("s1")["dsn"]).execute("SELECT pg_switch_wal()")
        sell_more()
        lost = c.primary("s1")["name"]
        c.kill(lost)
        conf.chmod(0o644)
        sell_more()
        c.start(lost)
        flipped_enough = threading.Event()
        flipper = threading.Thread(target=flip, daemon=True)
        flipper.start()
        sell_more()
        in_sale = take_point()
        sell_more()
        flipped_enough.set()
        flipper.join()
        done.set()
        for seller in sellers:
            seller.join()
        c("flip", "billing")

        status = c.status()
        stop(*[m["name"] for m in status["coordinators"] + status["movers"][1:]])
        pathlib.Path(repo, "commit.prepared").write_text("kill")
        answer(connect(dsn), "BEGIN; INSERT INTO memo VALUES (1); INSERT INTO orders_memo VALUES (1); COMMIT")
        pathlib.Path(repo, "flip.hand-over").write_text("kill")
        with subprocess.Popen([CLEAVE, "reverse", "billing"], env=c.env) as reversing:
            until(lambda: not pathlib.Path(repo, "flip.hand-over").exists())
            reversing.kill()
        in_doubt = take_point()
        first, other = (connect(c.primary(s)["dsn"]) for s in ("shared", "s1"))
        expect("half a flip", [("handed",)], answer(other, "SELECT state FROM cleave.authority WHERE peer <> ''"))
        expect("in doubt", 1, sum(len(answer(conn, "TABLE pg_prepared_xacts")) for conn in (first, other)))

        restore("in-sale", *in_sale)
        restore("in-doubt", *in_doubt)
        finish()
