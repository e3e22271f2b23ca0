#!/usr/bin/python3
"""A database with a publication FOR ALL TABLES is adopted under writes, and its subscriber gets every event and none of cleave's. The publication goes on
taking new schemas, tables and partitions, before a flip and in both stores after it."""
import re
import threading

from kit import HEARS, Background, expect, finish, tutorial, until
from rig import PORT, answer, connect, plain

TABLES = "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE stays (id int PRIMARY KEY); CREATE TABLE log (id int) PARTITION BY LIST (id)"
written, done = [0], threading.Event()


def write(dsn):
    conn = connect(dsn)
    while not done.wait(0.02):
        written[0] += not answer(conn, f"INSERT INTO item VALUES ({written[0] + 1})").startswith("ERROR")


def published(dsn):
    return [name for name, in answer(connect(dsn), "SELECT schemaname || '.' || tablename FROM pg_publication_tables ORDER BY 1")]


with plain(settings="-c wal_level=logical -c max_prepared_transactions=50") as url, plain(PORT + 198) as copy, tutorial.adopted() as c:
    url, subscriber = tutorial.with_password(url), connect(copy)
    connect(url).execute(f"{TABLES}; CREATE PUBLICATION everything FOR ALL TABLES")
    subscriber.execute(f"{TABLES}; {HEARS}")
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{url}' PUBLICATION everything WITH (copy_data = false)")
    writer = Background(lambda: write(url))
    c.init(url, "s1")
    assert c.run(seconds=600)
    done.set()
    writer.join()
    done.clear()
    dsn = re.sub("@.*/", "@" + c.routers()[0].split("/")[2] + "/", url)
    writer, app = Background(lambda: write(dsn)), connect(dsn)
    app.execute("CREATE SCHEMA later CREATE TABLE t (id int)")
    expect("with a new schema", ["later.t", "public.item", "public.stays"], published(url))
    app.execute("CREATE PUBLICATION another FOR ALL TABLES")
    expect("and a new publication", 6, len(published(url)))
    app.execute("DROP PUBLICATION another")

    app.execute("CREATE MATERIALIZED VIEW items AS SELECT count(*) FROM item")
    c("group", "create", "g", "--owner", "g", "--tables", "item,log")
    c("move", "g", "--to", "s1")
    advice = re.search("CREATE SUBSCRIPTION .*?'(.*?)'.*", c("flip", "g", "--carry-feeds", timeout=600).stdout.replace("USER:PASSWORD", "app:pw"))
    subscriber.execute(advice[0])
    expect("a materialized view, which no publication has, moves too", [(1,)], answer(connect(advice[1]), "SELECT count(*) FROM items"))
    app.execute("CREATE TABLE born (id int); CREATE TABLE log_1 PARTITION OF log DEFAULT; CREATE SCHEMA last CREATE TABLE t (id int); ALTER TABLE born SET SCHEMA later")
    app.execute("DO $$ BEGIN CREATE TABLE in_code (id int); END $$")
    expect("the old owner", ["last.t", "later.born", "later.t", "public.in_code", "public.stays"], published(url))
    expect("the new owner", ["public.item", "public.log_1"], published(advice[1]))
    expect("taking a table out", "ERROR 0A000", answer(app, "ALTER PUBLICATION everything DROP TABLE stays"))
    app.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; INSERT INTO stays VALUES (1)")
    for reason, target, options in ("REPLICATION", advice[1], {"user": "clerk"}), ("no store", advice[1] + "x", {}), ("physical", dsn, {"replication": "true"}):
        attempt = Background(lambda target=target, options=options: connect(target, **options))
        attempt.join()
        expect(f"a refusal for {reason}", True, reason in attempt.message)
    done.set()
    writer.join()
    until(lambda: answer(subscriber, f"SELECT 1 FROM heard, stays WHERE what = 'I{written[0]}'"))
    expect("the events", True, [(f"I{n + 1}",) for n in range(written[0])] == answer(subscriber, "SELECT what FROM heard ORDER BY n"))
    expect("warnings", [], [w for w in c.status()["warnings"] if "publication" in w or "reconcile" in w])
    finish()
