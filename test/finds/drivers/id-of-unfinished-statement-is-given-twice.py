#!/usr/bin/python3
"""An id that a statement has shown without succeeding, in its error or in a notice ahead of its end, and that another session has
stored in another store, is not given again after a failover. CONTROL=1 lets the log reach the standbys.
"""
import contextlib
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict


def show(level: str) -> None:
    def store(told: psycopg.errors.Diagnostic) -> None:
        if told.message_primary.isdigit():
            loggers[level].execute("INSERT INTO log VALUES (%s, %s)", [level, told.message_primary])

    drawers[level].add_notice_handler(store)
    try:
        drawers[level].execute(f"DO $$ BEGIN RAISE {level} '%', nextval('{level}_ids'); END $$")
    except psycopg.Error as error:
        with contextlib.suppress(AttributeError):
            store(error.diag)


levels = "notice", "exception"
with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(2) as pool:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("CREATE TABLE log (name text, id int); CREATE TABLE t (); CREATE SEQUENCE notice_ids; CREATE SEQUENCE exception_ids")
    c.split("g", "log", "s1")
    drawers, loggers = {level: connect(dsn) for level in levels}, {level: connect(dsn) for level in levels}
    pids = c.pids(c.primary("shared")["name"])
    senders = having_title(pids, "walsender")
    for level in levels:
        loggers[level].execute("INSERT INTO log VALUES (%s, %s)", [level, 0])
        drawers[level].execute("BEGIN; SELECT FROM t")
    if not CONTROL:
        c.paused = senders
        send(senders, signal.SIGSTOP)
    work = [pool.submit(show, level) for level in levels]
    wait(work, 0.4)
    time.sleep(CONTROL)
    send(pids, signal.SIGKILL)
    c.paused = []
    wait(work)
    twice = [(name, id) for name, id in answer(app, "SELECT * FROM log WHERE id > 0") if answer(app, f"SELECT nextval('{name}_ids')")[0][0] <= id]
    verdict(not twice, f"these ids are in the log, and are given again: {twice}")
