#!/usr/bin/python3
"""A client that bypasses the routers gets an error from COPY table TO, or a read of a sequence, in a store that does not own it. It once
got no rows or stale ones, and the sequence's last possible value. CONTROL=1 leaves the move out.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, PG_BIN, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE t (k serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES; CREATE TABLE other AS SELECT 1 k;
    CREATE TABLE events (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE events_1 PARTITION OF events DEFAULT; INSERT INTO events VALUES (1);
    CREATE ACCESS METHOD pile TYPE TABLE HANDLER heap_tableam_handler; CREATE TABLE notes (event int REFERENCES events) USING pile; INSERT INTO notes VALUES (1);
    CREATE ROLE reader LOGIN PASSWORD 'reader' IN ROLE pg_read_all_data;
    CREATE FUNCTION export() RETURNS int LANGUAGE plpgsql AS $$ BEGIN COPY t TO '/dev/null'; RETURN 1; END $$"""
REFUSED, wrong = "ERROR CL001", []


def export(conn: psycopg.Connection, source: str = "t TO STDOUT") -> object:
    try:
        with conn.cursor().copy(f"/* nightly */ COPY {source}") as copy:
            return len(list(copy.rows()))
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        wrong.append(f"{what}: {got}, not {wanted}")


def reads(when: str, store: str, owns: bool) -> None:
    """On a connection that has been open all along, and on new ones."""
    for conn in (kept[store], connect(dsns[store]), connect(dsns[store], user="reader", password="reader")):
        got = [answer(conn, "SELECT k FROM t"), export(conn), export(conn, "t (k) TO STDOUT"), export(conn, "events_1 TO STDOUT"),
               export(conn, "notes TO STDOUT"), answer(conn, "SELECT last_value FROM t_k_seq")]
        expect(f"{when}, in {store}", got, [[(1,)], 1, 1, 1, 1, [(1,)]] if owns else [REFUSED] * 6)
    expect(f"{when}, in a function in {store}", answer(connect(dsns[store]), "SELECT pg_catalog.abs(export())"), [(1,)] if owns else REFUSED)


def program(name: str, *argv: str) -> str:
    return subprocess.run([f"{PG_BIN}/{name}", *argv], capture_output=True, text=True, check=True).stdout


with cluster("shared,s1", nodes=1, routers=1) as c:
    router, dsns = c.routers()[0], {store: c.primary(store)["dsn"] for store in ("shared", "s1")}
    db, kept = connect(router), {store: connect(dsn) for store, dsn in dsns.items()}
    db.execute(SCHEMA)
    reads("before the move", "shared", True)
    if CONTROL:
        verdict(not wrong, f"{wrong}")
    c("group", "create", "g", "--owner", "g", "--tables", "t,events,notes")
    for command, owner in ((("move", "g", "--to", "s1"), "shared"), (("flip", "g", "--force"), "s1"), (("reverse", "g"), "shared"),
                           (("flip", "g", "--force"), "s1"), (("finish", "g", "--yes"), "s1")):
        c(*command)
        for store in dsns:
            reads(f"after {command[0]}", store, store == owner)
        if command[0] == "move":  # which gives the placeholder a TOAST table
            db.execute("ALTER TABLE t ADD note text; ALTER TABLE t ALTER note SET STORAGE EXTERNAL; UPDATE t SET note = repeat('x', 9000)")
        expect(f"a long value after {command[0]}", answer(connect(dsns[owner]), "SELECT md5(note) = md5(repeat('x', 9000)) FROM t"), [(True,)])
    expect("a table that never was in s1", export(connect(dsns["s1"]), "other TO STDOUT"), REFUSED)
    expect("one that stayed", export(connect(dsns["shared"]), "other TO STDOUT"), 1)

    for sql in ("ALTER TABLE t ALTER k TYPE bigint", "VACUUM FULL t", "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)"):
        db.execute(sql)
    reads("after DDL", "shared", False)
    expect("a new partition", export(connect(dsns["shared"]), "events_2 TO STDOUT"), REFUSED)
    db.execute("ALTER TABLE notes ADD body text")
    expect("a DETACH that opens a placeholder", answer(db, "ALTER TABLE events DETACH PARTITION events_2"), "ALTER TABLE")
    for sql in ("VACUUM ANALYZE", "SELECT sum(pg_total_relation_size(oid)) FROM pg_class", "SELECT count(column_default) FROM information_schema.columns"):
        expect(f"the operator's {sql}", "ERROR" in str(answer(connect(dsns["shared"]), sql)), False)

    expect("through a router", [export(db), answer(db, "SELECT last_value FROM t_k_seq"), answer(db, "SELECT relam FROM pg_class WHERE relname = 't'")], [1, [(1,)], [(2,)]])
    c("backup", c.dir / "backup.sql")
    for tool, text in (("psql", program("psql", router, "-Xc", r"\d+ t", "-c", r"\d+ notes")), ("backup", (c.dir / "backup.sql").read_text()),
                       ("pg_dump", program("pg_dump", router, "--schema-only", "--exclude-schema=cleave"))):
        expect(f"the access methods in {tool}", {line.rstrip(";").split()[-1] for line in text.splitlines() if "method" in line}, {"heap", "pile"})
    verdict(not wrong, "\n".join(wrong))
