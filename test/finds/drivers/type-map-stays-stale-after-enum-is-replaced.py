#!/usr/bin/python3
"""A migration replaces an enum by another of the same name, and its router is paused between the two stores' commits. Afterwards
every router knows the new type.

CONTROL=1 does not pause it.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import signal
import threading
import time

from psycopg.types.enum import EnumInfo, register_enum
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    migrator, client = connect(dsns[0]), connect(dsns[1])
    migrator.execute("""CREATE TYPE mood AS ENUM ('sad', 'ok', 'meh'); CREATE TABLE t (k int PRIMARY KEY, m mood); INSERT INTO t VALUES (1, 'sad');
        CREATE TABLE other (k int); CREATE TABLE versions (n int);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.2); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON versions INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("g", "t,other", "s1")
    first = connect(c.primary("shared")["dsn"])
    pids = c.pids("router-1") + c.pids("coordinator-1") + c.pids("coordinator-2")  # with coordinators the window is 0.5 s
    migrator.execute("""BEGIN; ALTER TYPE mood RENAME TO old_mood; CREATE TYPE mood AS ENUM ('sad', 'ok');
        ALTER TABLE t ALTER m TYPE mood USING m::text::mood; DROP TYPE old_mood; INSERT INTO versions VALUES (2)""")
    commit = threading.Thread(target=answer, args=(migrator, "COMMIT"), daemon=True)
    commit.start()
    while commit.is_alive() and not first.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        answer(client, "SELECT FROM other")
    if not CONTROL:
        c.paused = pids
        send(pids, signal.SIGSTOP)
    stop = time.time() + (0 if CONTROL else 2)
    while time.time() < stop:
        answer(client, "SELECT FROM other")
    c.resume()
    commit.join()
    time.sleep(6)  # a map whose names differ is read again after 5 s
    fresh = connect(dsns[1])
    mood = EnumInfo.fetch(fresh, "mood")
    register_enum(mood, fresh)
    got = [answer(fresh, "SELECT m FROM t"), answer(fresh, "UPDATE t SET m = %s", [mood.enum.ok])]
    verdict(got == [[(mood.enum.sad,)], "UPDATE 1"], f"expected the enum's sad and UPDATE 1, got {got}")
