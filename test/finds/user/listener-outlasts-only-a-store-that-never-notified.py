#!/usr/bin/python3
"""A store crashes, or a listener's router loses its connection while it is paused, and so hears nothing of what the store commits meanwhile.

If the store has never notified, the listener goes on, with a warning. If its very first notification falls in that gap, the session must end.
A store that has notified and is down does not keep others from listening, but ends their sessions when it is back.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict


def until(condition) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Listener:
    def __init__(self) -> None:
        self.conn, self.heard, self.warned = connect(near), [], []
        self.conn.add_notify_handler(lambda n: self.heard.append(n.payload))
        self.conn.add_notice_handler(lambda n: self.warned.append(n.sqlstate))
        until(lambda: answer(self.conn, "LISTEN jobs") == "LISTEN")

    def fate(self, store: str) -> str:
        until(lambda: answer(self.conn, "SELECT 1") and (self.conn.closed or "01000" in self.warned))
        if self.conn.closed:
            return "ended"
        answer(writer, "NOTIFY jobs, 'later'")
        until(lambda: answer(self.conn, "SELECT 1") and (self.conn.closed or self.heard))
        return f"outlasted {store} and heard {self.heard}"


def across_a_gap(store: str, sql: str, direct: bool = False) -> str:
    listener = Listener()
    c.pause("router-1")
    direct_conn = connect(dsns[store])
    until(lambda: not answer(direct_conn, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query ~ '^LISTEN|^SELECT .extract.epoch|FROM cleave.notified.$'"))
    until(lambda: "ERROR" not in str(answer(direct_conn if direct else writer, sql)))
    c.resume()
    return listener.fate(store)


with cluster("shared,s1,s2,s3", nodes=1) as c:
    near, far = c.routers()
    writer, got = connect(far), {}
    writer.execute("""CREATE TABLE t1 (id int PRIMARY KEY); CREATE TABLE t2 (id int PRIMARY KEY, code text); CREATE TABLE t3 (id int PRIMARY KEY);
        INSERT INTO t1 VALUES (1); INSERT INTO t2 VALUES (1, 'NOTIFY jobs')""")
    early = Listener()  # so the router has connected before the stores came into use
    for n in "123":
        c.split("g" + n, "t" + n, "s" + n)
    dsns = {store: c.primary(store)["dsn"] for store in ("s1", "s2", "s3")}
    writer.execute("ALTER TABLE t1 ADD note text")

    listener = Listener()
    c.crash("s1-1")
    got["a crash"] = listener.fate("s1")
    got["a write"] = across_a_gap("s1", "INSERT INTO t1 VALUES (2)")
    got["a notification"] = across_a_gap("s1", "SELECT pg_notify('jobs', 'lost') FROM t1")
    got["a row's code"] = across_a_gap("s2", "DO $$ BEGIN EXECUTE (SELECT code FROM t2); END $$")
    writer.execute("""CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; RETURN NULL; END $$;
        CREATE TRIGGER wake AFTER INSERT ON t3 FOR EACH ROW EXECUTE FUNCTION wake()""")
    connect(near).execute("TABLE t3")
    got["a direct client's trigger"] = across_a_gap("s3", "INSERT INTO t3 VALUES (1)", direct=True)
    writer.execute("DROP FUNCTION wake CASCADE")
    connect(near).execute("TABLE t3")
    across_a_gap("s3", "TABLE t3", direct=True)  # at which the router looks at the store afresh
    got["no trigger"] = across_a_gap("s3", "INSERT INTO t3 VALUES (2)")
    writer.execute("CREATE DOMAIN loud AS int CHECK (pg_notify('jobs', '')::text = '')")
    connect(near).execute("TABLE t3")
    got["a domain's check"] = across_a_gap("s3", "INSERT INTO t3 VALUES (3::loud)")
    writer.execute("DROP DOMAIN loud")
    answer(writer, "ALTER TABLE t3 ADD note text DEFAULT pg_notify('unheard', '')::text")  # which commits only if that store decides
    got["a new column's default"] = answer(connect(dsns["s3"]), "SELECT count(*) FROM cleave.notified")

    c("dev", "stop", "s1-1", "--dir", c.dir)
    until(lambda: answer((listener := Listener()).conn, "NOTIFY jobs; SELECT") and answer(listener.conn, "SELECT") and listener.heard)
    listener = Listener()
    c.start("s1-1")
    got["an outage"] = listener.fate("s1")

    kept = "outlasted s1 and heard ['later']"
    verdict(list(got.values()) == [kept, kept, "ended", "ended", "ended", kept.replace("s1", "s3"), "ended", [(1,)], "ended"], f"{got}")
