#!/usr/bin/python3
"""With no fault, a SERIALIZABLE read of s2 after SET LOCAL gets 40001 beside a slow commit in two other stores. The control has no such commit."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    writer, reader = (connect(c.routers()[0]) for _ in range(2))
    writer.execute("""CREATE TABLE near (id int PRIMARY KEY); CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(5); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON near INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""")
    c.split("ga", "a", "s1")
    c.split("gb", "b", "s2")
    direct = connect(c.primary("shared")["dsn"])
    writer.execute("BEGIN; INSERT INTO near VALUES (1); INSERT INTO a VALUES (1)")
    commit = threading.Thread(target=answer, args=(writer, "ROLLBACK" if CONTROL else "COMMIT"))
    commit.start()
    while commit.is_alive() and not direct.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").fetchall():
        time.sleep(0.005)
    got = [answer(reader, sql) for sql in ("BEGIN ISOLATION LEVEL SERIALIZABLE", "SET LOCAL work_mem = 5000", "SELECT 1", "TABLE b", "COMMIT")]
    commit.join()
    verdict(got[-1] == "COMMIT", f"got {got}")
