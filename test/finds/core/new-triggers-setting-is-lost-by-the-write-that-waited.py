#!/usr/bin/python3
"""A statement waits for a migration, and then runs its new trigger or view. Its session keeps the settings, locks and temporary tables that
those make, and no other session gets them. CONTROL=1 migrates first.
"""
import threading
from collections.abc import Callable
from typing import Any

import psycopg
from common import until
from rig import CONTROL, answer, cluster, connect, verdict

SET, TENANT = "PERFORM set_config('app.tenant', '7', false)", "SELECT coalesce(current_setting('app.tenant', true), '') FROM # LIMIT 1"
TRIGGER, VIEW = "CREATE TRIGGER enter AFTER INSERT ON # EXECUTE FUNCTION #_enter()", "CREATE OR REPLACE VIEW #_view AS SELECT n FROM # WHERE #_asks()"
INSERT, READ = "INSERT INTO # VALUES (1)", "TABLE #_view"
Step = Callable[[psycopg.Connection, str], Any]


def sql(*statements: str) -> Step:
    return lambda conn, table: [answer(conn, s.replace("#", table)) for s in statements][-1]


def pipelined(statement: str) -> Step:
    def run(conn: psycopg.Connection, table: str) -> None:
        with conn.pipeline():
            for _ in range(3):
                conn.execute(statement.replace("#", table))
    return run


def copy(conn: psycopg.Connection, table: str) -> None:
    with conn.cursor().copy(f"COPY {table} FROM STDIN") as rows:
        rows.write("1\n")


# The table, the new code, the migration, the statement that waits, a question, and its answers in that session and in another.
SETS = (sql(TENANT), [("7",)], [("",)])
CASES: list[tuple[str, str, str, Step, Step, Any, Any]] = [
    ("write", SET, TRIGGER, sql(INSERT), *SETS),
    ("direct", SET, TRIGGER, sql(INSERT), *SETS),
    ("late", SET, TRIGGER, sql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM other", INSERT, "COMMIT"), *SETS),
    ("read", SET, VIEW, sql(READ), *SETS),
    ("writes", SET, TRIGGER, pipelined(INSERT), *SETS),
    ("reads", SET, VIEW, pipelined(READ), *SETS),
    ("copied", SET, TRIGGER, copy, *SETS),
    ("locks", "PERFORM pg_advisory_lock(1)", TRIGGER, sql(INSERT), sql("SELECT pg_advisory_unlock(1)"), [(True,)], [(False,)]),
    ("reader", "PERFORM pg_advisory_lock(2)", VIEW, sql(READ), sql("SELECT pg_advisory_unlock(2)"), [(True,)], [(False,)]),
    ("temp", "CREATE TEMP TABLE made AS SELECT 5", TRIGGER, sql(INSERT), sql("TABLE made"), [(5,)], "ERROR 42P01"),
]
SPLIT_CASES: list[tuple[str, str, str, Step, Step, Any, Any]] = [
    ("a_write", SET, TRIGGER, sql(INSERT), *SETS),
    ("a_read", SET, VIEW, sql(READ), *SETS),
    ("a_late", SET, TRIGGER, sql("BEGIN", "SELECT FROM a_log", INSERT, "COMMIT"), *SETS),
    ("a_child", SET, TRIGGER.replace("INSERT", "DELETE"), sql("DELETE FROM parent"), *SETS),
    ("a_emptied", SET, "ALTER TABLE # ADD m int", sql("BEGIN", "SELECT FROM a_log", "TRUNCATE other, #", "COMMIT"), sql("TABLE #"), [], []),
    ("a_timed", "INSERT INTO a_log VALUES (now())", TRIGGER, sql("BEGIN", "INSERT INTO other VALUES (now())", INSERT, "COMMIT"),
     sql("SELECT count(*) FROM other JOIN a_log USING (at)"), [(1,)], [(1,)]),
]

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn, wrong = c.routers()[0], []
    setup, first = connect(dsn), connect(c.primary("shared")["dsn"])
    setup.execute("CREATE TABLE other (at timestamptz); CREATE TABLE a_log (at timestamptz);" + "".join(f"""
        CREATE TABLE # AS SELECT 0 AS n; CREATE VIEW #_view AS TABLE #;
        CREATE FUNCTION #_enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {code}; RETURN NULL; END $$;
        CREATE FUNCTION #_asks() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN {code}; RETURN true; END $$;
    """.replace("#", table) for table, code, *_ in CASES + SPLIT_CASES))
    setup.execute("""CREATE TABLE parent (n int PRIMARY KEY); INSERT INTO parent VALUES (0), (1); INSERT INTO a_child VALUES (NULL);
        ALTER TABLE a_child ADD FOREIGN KEY (n) REFERENCES parent ON DELETE CASCADE""")

    def play(home: str, table: str, ddl: str, waiter: Step, ask: Step, *expected: Any) -> None:
        store = c.primary(home)["dsn"]
        with connect(dsn) as client, connect(dsn) as stranger, connect(store if table == "direct" else dsn) as migration, connect(store) as home_store:
            migration.execute("BEGIN; " + ddl.replace("#", table) + "; COMMIT" * CONTROL)
            thread = threading.Thread(target=waiter, args=(client, table))
            thread.start()
            until(lambda: not thread.is_alive() or any(s.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount for s in (home_store, first)), 30, "nothing waits")
            migration.execute("COMMIT")
            thread.join()
            theirs = ask(stranger, table)
            if (got := (ask(client, table), theirs)) != expected:
                wrong.append(f"{table}: expected {expected}, got {got}")

    for table, _, *case in CASES:
        play("shared", table, *case)
    c.split("g", "a_*", "s1")
    for table, _, *case in SPLIT_CASES:
        play("s1", table, *case)

    # Code that runs after a statement's own check: the session keeps its lock or is ended, and no other session gets that.
    LOCKING = "CREATE OR REPLACE FUNCTION {}() RETURNS {} LANGUAGE plpgsql AS $$ BEGIN {}; RETURN NULL; END $$"
    setup.execute(f"""CREATE TABLE failed (n int CHECK (n > 0)); CREATE TABLE deferred_work (n int); {LOCKING.format("late", "trigger", "NULL")};
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON deferred_work INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late(); {LOCKING.format("fetched", "int", "NULL")};
        {LOCKING.format("refuses", "trigger", "PERFORM pg_advisory_lock(3); RAISE check_violation")}""")
    OWN, ENDED = "SELECT pg_advisory_unlock({})", "ERROR None"
    play("shared", "failed", "CREATE TRIGGER refuses AFTER INSERT ON # EXECUTE FUNCTION refuses()", sql(INSERT), sql(OWN.format(3)), [(True,)], [(False,)])
    for key, before, function, after in (4, "INSERT INTO deferred_work VALUES (1)", ("late", "trigger"), "SELECT"), (5, "DECLARE c CURSOR FOR SELECT fetched()", ("fetched", "int"), "FETCH c"):
        with connect(dsn) as client, connect(dsn) as stranger:
            client.execute(f"BEGIN; {before}")
            setup.execute(LOCKING.format(*function, f"PERFORM pg_advisory_lock({key})"))
            client.execute(f"SELECT FROM other; {after}; COMMIT")  # a backend hears of the new function as it takes a lock
            if (got := [answer(conn, OWN.format(key)) for conn in (stranger, client)]) not in ([[(False,)], [(True,)]], [[(False,)], ENDED]):
                wrong.append(f"{before}: another session and its own unlock {got}")
    verdict(not wrong, f"in the session and in another: {wrong or 'all as on one PostgreSQL'}")
