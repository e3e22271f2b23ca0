#!/usr/bin/python3
"""An id that RETURNING has shown, and that another session has stored in another store while its transaction was open, is not given
again after a failover. Nor is one of a pipeline, one that was read back, one of an insert that is deferred behind a hot row, or one that
a cursor or dynamic SQL has drawn, or a notice has shown, or one that follows a setval back to the start,
or one that a ticket or a function gives after a hot row. CONTROL=1 lets the log reach the standbys.
"""
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in (".", "hot")]
import psycopg
from crowd import SELL, STOCK, deferred, heat
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict

NEW = "INSERT INTO {} (n) VALUES (1) RETURNING id"
AHEAD = {"ticketed": SELL, "called": "UPDATE stock SET qty = qty + 1 WHERE id = 0"}


def returned(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    return conn.execute(NEW.format(table)).fetchall()


def pipelined(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    with conn.pipeline():
        cursors = [conn.execute(NEW.format(table)) for _ in range(3)]
    return cursors[-1].fetchall()


def read_back(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    conn.execute(f"INSERT INTO {table} (n) VALUES (1)")
    return conn.execute(f"SELECT max(id) FROM {table}").fetchall()


def fetched(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    return conn.execute("FETCH ids").fetchall()


def dynamic(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    return conn.execute("SELECT draw('dynamic_id_seq')").fetchall()


def noticed(conn: psycopg.Connection, table: str) -> list[tuple[int]]:
    told = []
    conn.add_notice_handler(lambda notice: told.append((int(notice.message_primary),)))
    conn.execute(f"DO $$ DECLARE i int; BEGIN {NEW.format(table)} INTO i; RAISE NOTICE '%', i; END $$")
    return told


def show(table: str) -> None:
    logger = loggers[table]
    try:
        logger.execute("INSERT INTO log VALUES (%s, %s)", [table, ways[table](inserters[table], table)[0][0]])
    except psycopg.errors.SerializationFailure as error:
        print(f"{table}: {error}")


ways = {"plain": returned, "pipelined": pipelined, "read_back": read_back, "deferred": returned, "fetched": fetched, "dynamic": dynamic, "noticed": noticed,
        "rewound": returned, "ticketed": returned, "called": returned}
with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(len(ways)) as pool:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute(STOCK + "CREATE TABLE log (name text, id int);" + "".join(f"CREATE TABLE {t} (id serial, n int);" for t in ways))
    app.execute("""CREATE FUNCTION draw(name text, OUT id int) LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE format('SELECT nextval(%L)', name) INTO id; END $$;
        CREATE FUNCTION number() RETURNS int LANGUAGE sql AS $$ SELECT nextval('called_id_seq') $$; ALTER TABLE called ALTER id SET DEFAULT number()""")
    c.split("g", "log", "s1")
    inserters, loggers, store = {t: connect(dsn) for t in ways}, {t: connect(dsn) for t in ways}, connect(c.primary("shared")["dsn"])
    pids = c.pids(c.primary("shared")["name"])
    senders = having_title(pids, "walsender")
    heat(dsn)
    for table, conn in inserters.items():
        for _ in range(3):
            conn.execute("BEGIN")
            if table in AHEAD:
                conn.execute(AHEAD[table])
            returned(conn, table)
            if table == "deferred":
                conn.execute(SELL)
            conn.execute("COMMIT")
        loggers[table].execute("INSERT INTO log VALUES (%s, %s)", [table, 0])
        conn.execute("BEGIN" if table in ("deferred", *AHEAD) else f"BEGIN; SELECT FROM {table}")
    inserters["fetched"].execute("DECLARE ids CURSOR FOR SELECT nextval('fetched_id_seq') FROM generate_series(1, 2); FETCH ids")
    heat(dsn)
    for table in ways:
        store.execute(f"SELECT setval('{table}_id_seq', 100)")  # so that the next draw needs the log
    store.execute("SELECT setval('rewound_id_seq', 1, false)")  # and reaches the ceiling that the first one did
    for table, update in AHEAD.items():
        inserters[table].execute(update)
    before = deferred(c)
    if not CONTROL:
        c.paused = senders
        send(senders, signal.SIGSTOP)
    work = [pool.submit(show, table) for table in ways]
    wait(work, 0.4)
    time.sleep(CONTROL)
    send(pids, signal.SIGKILL)
    c.paused = []
    for shown in work:
        shown.result()
    assert deferred(c) > before, "no insert was deferred"
    twice = [(table, id) for table, id in answer(app, "SELECT * FROM log WHERE id > 0") if returned(app, table)[0][0] <= id]
    verdict(not twice, f"these ids are in the log, and are given again: {twice}")
