#!/usr/bin/python3
"""An id that another session has stored in another store is not given again after a failover, however it was shown: by the first rows
of a long answer or of one that times out, by the error of a lone statement, of a commit or after a savepoint, by a portal, a join, or a lone draw in dynamic SQL that
writes no log of its own. CONTROL=1 lets the log reach the standbys.
"""
import pathlib
import re
import signal
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict


def message(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def query(sql):
    return message(b"Q", sql.encode() + b"\0")


ONE_ROW = message(b"E", b"p\0" + struct.pack("!I", 1)) + message(b"S")
SHOWN = "'<' || nextval('{}_ids') || '>'"
ways = {  # what prepares it, and what shows the id
    "streamed": ("SELECT", query(f"SELECT {SHOWN.format('streamed')}, repeat('x', 400000), pg_sleep(n / 3) FROM generate_series(1, 3) n")),
    "lone": ("SELECT", query(f"SELECT ({SHOWN.format('lone')})::int")),
    "saved": ("BEGIN; SELECT FROM t; SAVEPOINT s", query(f"SELECT ({SHOWN.format('saved')})::int")),
    "timed": ("SET statement_timeout = 200", query(f"SELECT {SHOWN.format('timed')}, pg_sleep(n - 1) FROM generate_series(1, 2) n")),
    "coded": ("SELECT", query(f"DO $$ BEGIN RAISE '%', {SHOWN.format('coded')} USING ERRCODE = '55000'; END $$")),
    "late": ("SELECT", query("INSERT INTO late VALUES (1)")),
    "portal": ("BEGIN", ONE_ROW),
    "joined": ("BEGIN", query(f"SELECT {SHOWN.format('joined')} FROM t, (TABLE log LIMIT 1) l")),
    "dynamic": ("SELECT", query("SELECT '<' || draw('dynamic_ids') || '>'")),
}


def show(way):
    heard, wire = b"", wires[way]
    wire.sendall(ways[way][1])
    while not (found := re.search(rb"<(\d+)>", heard)) and b"Z\0\0\0\5" not in heard and (more := wire.recv(1 << 16)):
        heard += more
    if found:
        stored = answer(loggers[way], f"INSERT INTO log VALUES ('{way}', {int(found[1])})")
        assert stored in ("INSERT 0 1", "ERROR 40001"), stored  # the kill can overtake it
    return bool(found)


def exchange(wire, messages):
    wire.sendall(messages)
    heard = b""
    while b"Z\0\0\0\5" not in heard:
        more = wire.recv(1 << 16)
        assert more, heard
        heard += more


with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(len(ways)) as pool:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("".join(f"CREATE SEQUENCE {way}_ids;" for way in ways) + f"""
        CREATE TABLE log (name text, id int); CREATE TABLE t AS SELECT 1 n; CREATE TABLE late (n int);
        CREATE FUNCTION draw(name text, OUT id int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT nextval(%L)', name) INTO id; END $$;
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', {SHOWN.format('late')}; END $$;
        CREATE CONSTRAINT TRIGGER refuse AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse()""")
    c.split("g", "log", "s1")
    clients, loggers = {way: connect(dsn, sslmode="disable") for way in ways}, {way: connect(dsn) for way in ways}
    wires = {way: socket.fromfd(conn.fileno(), socket.AF_INET, socket.SOCK_STREAM) for way, conn in clients.items()}
    store = connect(c.primary("shared")["dsn"])
    pids = c.pids(c.primary("shared")["name"])
    senders = having_title(pids, "walsender")
    for way, wire in wires.items():
        wire.settimeout(60)
        loggers[way].execute("INSERT INTO log VALUES (%s, %s)", [way, 0])
        exchange(wire, query(ways[way][0]))
        if way in ("lone", "coded", "late", "joined", "dynamic"):  # their first runs have other waits
            exchange(wire, ways[way][1])
    rows = f"SELECT {SHOWN.format('portal')} FROM generate_series(1, 3)".encode()
    exchange(wires["portal"], message(b"P", b"\0" + rows + b"\0\0\0") + message(b"B", b"p\0\0" + bytes(6)) + ONE_ROW)
    for way in ways:
        store.execute(f"SELECT setval('{way}_ids', 100)")  # so that the next draw needs the log
    store.execute("BEGIN")
    list(pool.map(lambda conn: conn.execute("SELECT pg_sleep(0.3) FROM t"), loggers.values()))  # a new connection to the store would wait for the log
    if not CONTROL:
        c.paused = senders
        send(senders, signal.SIGSTOP)
    store.execute("SELECT nextval('dynamic_ids')")
    work = {way: pool.submit(show, way) for way in ways}
    wait(work.values(), 0.4)
    time.sleep(CONTROL)
    send(pids, signal.SIGKILL)
    c.paused = []
    unshown = [way for way, shown in work.items() if not shown.result()]
    assert not CONTROL or set(unshown) <= {"timed"}, unshown
    for conn in clients.values():
        conn.close()
    twice = [(way, id) for way, id in answer(app, "SELECT * FROM log WHERE id > 0") if answer(app, f"SELECT nextval('{way}_ids')")[0][0] <= id]
    verdict(not twice, f"these ids are in the log, and are given again: {twice}")
