#!/usr/bin/python3
"""A team whose group has no crossings leaves with its store, while its application writes there directly. The command is refused while anything ties the group to the
cluster, and is killed twice. Afterwards the store is a plain database with the same definitions, each side changes its schema alone, and no table of the other answers."""
import os
import pathlib
import re
import tempfile
import threading

from kit import Background, Orders, expect, finish, until
from rig import answer, cluster, connect

SCHEMA = """CREATE TABLE mail (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer int REFERENCES customer, at timestamptz DEFAULT CURRENT_TIMESTAMP, day date);
    CREATE TABLE mail_log (id serial, at date CHECK (at <= CURRENT_DATE)) PARTITION BY LIST (id); CREATE TABLE mail_log_all PARTITION OF mail_log DEFAULT;
    CREATE VIEW today AS SELECT * FROM mail WHERE day = CURRENT_DATE;
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.day := CURRENT_DATE; RETURN NEW; END';
    CREATE TRIGGER stamp BEFORE INSERT ON mail FOR EACH ROW EXECUTE FUNCTION stamp()"""
DEFINITIONS = """SELECT pg_get_viewdef('today'), pg_get_functiondef('stamp'::regproc),
    ARRAY(SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid::regclass::text ^@ 'mail' ORDER BY 1),
    ARRAY(SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid::regclass::text ^@ 'mail' ORDER BY 1)"""
answers, done = [], threading.Event()


def write():
    conn = connect(own)
    while not done.wait(0.02):
        answers.append(answer(conn, "INSERT INTO mail (at) VALUES (DEFAULT), (now())"))


with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster("shared,s1,s2", nodes=1, routers=1) as c:
        dsn, own, file, theirs = c.routers()[0], c.primary("s1")["dsn"], c.dir / "cluster.yaml", c.dir / "mail.yaml"
        load, app = Orders(dsn), connect(dsn)
        app.execute(SCHEMA)
        c.split("orders", "orders", "s2")
        c.split("mail", "mail,mail_log", "s1")
        writer, whole = Background(write), file.read_text()
        store = re.search(r"(?m)^( *)- name: s1\n(\1 .*\n)+", whole)[0]
        theirs.touch(0o600)
        theirs.write_text(whole.split("stores:")[0] + "stores:\n" + store)

        def release() -> str:
            outcome = c("release", theirs, check=False)
            print(outcome.stdout, outcome.stderr, flush=True)
            return outcome.stderr

        def refusal() -> str:
            return until(lambda: (said := release() or "released") and "through the routers" not in said and said)

        expect("while it is in the file", True, "must not be in this cluster's file" in release())
        try:
            file.write_text(whole.replace(store, ""))
            app.execute("BEGIN; TABLE mail")
            until(lambda: "through the routers" in release())
            app.execute("COMMIT")
            until(lambda: "foreign key" in release())
            app.execute("ALTER TABLE mail DROP CONSTRAINT mail_customer_fkey")
            for table, other in ("customer", "mail_log"), ("mail_log", "customer"):
                app.execute(f"CREATE TYPE inner_one AS (held {other}, n int); CREATE TYPE wrap AS (list inner_one[]); ALTER TABLE {table} ADD wrapped wrap")
                expect(f"a row of {other} inside a column of {table}", True, "held of composite type" in refusal())
                app.execute("DROP TYPE wrap, inner_one CASCADE")
            connect(own).execute("CREATE TABLE theirs AS SELECT 1 AS n")
            expect("a table that the team has made directly", True, "has rows here" in refusal())
            connect(own).execute("DROP TABLE theirs")
            before = answer(app, DEFINITIONS)
            for point in map(pathlib.Path(points).joinpath, ("release.store", "release.struck")):
                point.write_text("kill")
                until(lambda point=point: release() is None or not point.exists())
            c("release", theirs)
            c("release", theirs)
            so_far = len(answers)
            until(lambda: len(answers) > so_far + 10)
            done.set()
            writer.join()
            direct = connect(own)
            expect("the team's answers", {"INSERT 0 2"}, set(answers))
            expect("its rows", [(2 * len(answers),)], answer(direct, "SELECT count(*) FROM mail"))
            expect("its definitions", before, answer(direct, DEFINITIONS))
            expect("what is left of cleave", [], answer(direct, "SELECT oid::regprocedure::text FROM pg_proc WHERE concat(oid::regprocedure, prosrc) ~ 'cleave'"))
            expect("its migration", "ALTER TABLE", answer(direct, "ALTER TABLE mail ADD subject text; CREATE TABLE more (id serial); INSERT INTO more DEFAULT VALUES"))
            expect("the others' tables", ["ERROR 42P01"] * 2, [answer(direct, "TABLE customer"), answer(app, "TABLE mail")])
            expect("the cluster's migration", "CREATE TABLE", answer(app, "CREATE TABLE mail (id int)"))
            c("reconcile")
            load.judge()
        finally:
            c("dev", "down", "--dir", c.dir)
            file.write_text(whole)  # so that the team's node is stopped too
        finish()
