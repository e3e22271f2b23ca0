#!/usr/bin/python3
"""Work that began before its tables were in their group, and outlasts their flip, uses no old copy and gives no id twice (P2, P4).
What has used nothing stale does not fail, and no reader holds the flip up. CONTROL=1 leaves the moves out.
"""
import pathlib
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

# gate() waits for a file, since any new lock would make its backend drop its plans.
SCHEMA = """
CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices SELECT generate_series(1, 10000), 100; ANALYZE prices;
CREATE TABLE orders (id bigserial); CREATE TABLE notes (cents int); CREATE TABLE rates (cents int); INSERT INTO rates VALUES (100);
CREATE TABLE quotes (id int); CREATE TABLE stamps (id bigserial);
CREATE FUNCTION gate() RETURNS int LANGUAGE plpgsql AS $$
    BEGIN WHILE pg_stat_file('{gate}', true) IS NULL LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN 0; END $$;
CREATE FUNCTION goes_on() RETURNS boolean LANGUAGE plpgsql AS $$
    BEGIN PERFORM pg_sleep(0.002); IF pg_stat_file('{gate}', true) IS NULL THEN RETURN true; END IF; RAISE 'enough'; END $$;
CREATE FUNCTION price(OUT n int) LANGUAGE plpgsql AS $$ BEGIN SELECT cents INTO n FROM prices WHERE id = 1; END $$;
CREATE FUNCTION late_price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM price(), gate(); RETURN price(); END $$;
CREATE FUNCTION undone_price(OUT n int) LANGUAGE plpgsql AS $$ BEGIN n := late_price(); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END $$;
CREATE FUNCTION checked_price(OUT n int) LANGUAGE plpgsql AS $$ BEGIN n := late_price(); IF n <> 200 THEN RAISE 'the price is %', n; END IF; END $$;
CREATE FUNCTION rate(OUT n int) LANGUAGE plpgsql AS $$ BEGIN SELECT cents INTO n FROM rates; END $$;
CREATE FUNCTION late_rate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM rate(), gate(); RETURN rate(); END $$;
CREATE FUNCTION run(name text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I()', name) INTO n; END $$;
CREATE FUNCTION quote() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO notes SELECT late_rate(); RETURN NULL; END $$;
CREATE TABLE bids (id int); CREATE TABLE offers (cents int);
CREATE FUNCTION bid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO offers SELECT run('late_' || 'price'); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER bid AFTER INSERT ON bids INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bid()"""
REFUSED = ["ERROR 40001", "ERROR 0A000"]
FRESH, READ = [[(200,)], *REFUSED], ["BEGIN", "SELECT price()"]
OVERTAKEN = {
    "a function": (["SELECT late_price()"], [[(200,)]]),
    "dynamic SQL": (["BEGIN", "SELECT run('late_' || 'price')"], FRESH),
    "a rolled-back block": (["BEGIN", "SELECT run('undone_' || 'price')"], FRESH),
    "a function's error": (["BEGIN", "SELECT run('checked_' || 'price')"], FRESH),
    "a temporary view": (["CREATE TEMP VIEW v AS SELECT late_price()", "TABLE v"], FRESH),
    "a temporary default": (["CREATE TEMP TABLE t (id int, n int DEFAULT late_price())", "INSERT INTO t VALUES (1)", "SELECT n FROM t"], FRESH),
    "a cursor": (["BEGIN", "DECLARE c CURSOR FOR SELECT late_price()", "FETCH c"], FRESH),
    "a trigger fired early": (["BEGIN", "INSERT INTO bids VALUES (1)", "SET CONSTRAINTS ALL IMMEDIATE", "TABLE offers"], FRESH),
    "a trigger fired late": (["INSERT INTO bids VALUES (1)", "TABLE offers"], FRESH),
    "a long report": (["BEGIN", "SELECT cents + gate() FROM prices WHERE id = 1"], [[(100,)]]),
    "a snapshot": (["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT late_price()"], [[(100,)]]),
    "another table": ([*READ, "SELECT late_rate()", "SELECT run('ra' || 'te')"], [[(100,)]]),
}


def play(name: str, statements: list[str]) -> Any:
    with connect(dsn, application_name=name) as conn:
        for sql in statements:
            if str(got := answer(conn, sql)).startswith("ERROR"):
                break
        return got


def start(store: str, plays: dict[str, list[str]]) -> dict[str, Future]:
    """One at a time. A backend that hears of another's DDL as it starts reads the catalog after the gate, which takes a lock."""
    gate.unlink(missing_ok=True)
    running = {}
    with connect(c.primary(store)["dsn"]) as direct:
        for name, statements in plays.items():
            running[name] = future = pool.submit(play, name, statements)
            while not direct.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND application_name = %s", [name]).rowcount:
                assert not future.done(), (name, future.result())
                time.sleep(0.02)
    return running


def expect(name: str, got: Any, right: list[Any]) -> None:
    print(f"{name}: {got}")
    if got not in right and not CONTROL:
        wrong[name] = got


def move(group: str, store: str) -> None:
    if not CONTROL:
        c("move", group, "--to", store)
        c("flip", group, "--force")


def stream() -> set[int]:
    """The ids of one long statement, which count even if it fails afterwards."""
    ids = set()
    with connect(dsn) as conn:
        try:
            for row in conn.cursor().stream("SELECT nextval('stamps_id_seq'), repeat('x', 70000) FROM (SELECT generate_series(1, 1e6::int)) s WHERE goes_on()"):
                ids.add(row[0])
        except psycopg.Error as error:
            print(f"the stream ends with: {error}")
    return ids


with cluster("shared,s1", nodes=1, routers=1) as c, ThreadPoolExecutor(20) as pool:
    dsn, gate, wrong = c.routers()[0], c.dir.parent / "gate", {}
    db = connect(dsn)
    db.execute(SCHEMA.format(gate=gate))
    try:
        running = start("shared", {name: statements for name, (statements, _) in OVERTAKEN.items()})
        c("group", "create", "g", "--owner", "g", "--tables", "prices,orders")
        move("g", "s1")
        c("pause", "g", check=False)
        db.execute("UPDATE prices SET cents = 200 WHERE id = 1")
        gate.touch()
        for name, (_, right) in OVERTAKEN.items():
            expect(name, running[name].result(), right)

        if not CONTROL:  # a divided group, of which the transaction has written the half that stays
            c("resume", "g")
            c("finish", "g", "--yes")
            running = start("s1", {"a divided group": ["BEGIN", "INSERT INTO orders DEFAULT VALUES", "SELECT late_price()"]})
            (file := c.dir / "groups.yaml").write_text("version: 1\ngroups:\n  - {name: g, owner: g, tables: [orders]}\n  - {name: h, owner: h, tables: [prices]}\n")
            c("group", "apply", file)
            move("h", "shared")
            c("pause", "h")
            db.execute("UPDATE prices SET cents = 300 WHERE id = 1")
            gate.touch()
            expect("a divided group", running["a divided group"].result(), [[(300,)], *REFUSED])

        running = start("shared", {"a held cursor": ["DECLARE c CURSOR WITH HOLD FOR SELECT late_rate()", "FETCH c"]})
        drawing = pool.submit(stream)
        c("group", "create", "r", "--owner", "r", "--tables", "rates")
        c("group", "create", "s", "--owner", "s", "--tables", "stamps")
        if not CONTROL:
            for group in "rs":
                c("move", group, "--to", "s1")
            db.execute("CREATE CONSTRAINT TRIGGER quote AFTER INSERT ON quotes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION quote()")
            running |= start("shared", {"a deferred trigger": ["INSERT INTO quotes VALUES (1)", "TABLE notes"]})
            flips = [pool.submit(c, "flip", group, "--force") for group in "rs"]
            if flips[0] in wait(flips, 4).done:
                c("pause", "r")
                db.execute("UPDATE rates SET cents = 200")
        latest = answer(db, "TABLE rates")
        gate.touch()
        for name in running:
            expect(name, running[name].result(), [latest, *REFUSED])
        for flip in [] if CONTROL else flips:
            flip.result()
        given = {id for (id,) in db.execute("INSERT INTO stamps SELECT FROM generate_series(1, 1000) RETURNING id")}
        assert drawing.result(), "the stream has drawn nothing"
        expect("ids given twice", sorted(drawing.result() & given), [[]])
    finally:
        gate.touch()
    verdict(not wrong, f"wrong answers: {wrong}")
