#!/usr/bin/python3
"""One session's state never reaches another through a pooled connection (S7), and row security is PostgreSQL's own (T1). This needs no split.

An application that does not trust custom settings keeps who has logged in in a table keyed by pg_backend_pid(), and its policy looks there.
In the control each session first sends SELECT pg_backend_pid().
"""
from pair import REFUSED, Pair
from rig import CONTROL, answer, cluster, connect, plain

SCHEMA = """CREATE ROLE web LOGIN PASSWORD 'web';
CREATE TABLE logins (pid int PRIMARY KEY, name text);
CREATE FUNCTION log_in(name text) RETURNS void LANGUAGE sql SECURITY DEFINER
AS 'INSERT INTO logins VALUES (pg_backend_pid(), name) ON CONFLICT (pid) DO UPDATE SET name = excluded.name';
CREATE PROCEDURE sign_in(name text) LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO logins VALUES (pg_backend_pid(), name)';
CREATE FUNCTION logged_in() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT name FROM logins WHERE pid = pg_backend_pid()';
CREATE TABLE letters (owner text DEFAULT logged_in(), body text);
INSERT INTO letters VALUES ('ann', 'for ann'), ('bob', 'for bob');
ALTER TABLE letters ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON letters USING (owner = logged_in());
GRANT SELECT, INSERT ON letters TO web"""


def play(dsn):
    ann, bob, nobody = (connect(dsn, user="web", password="web") for _ in range(3))
    for conn in (ann, bob, nobody) if CONTROL else ():
        conn.execute("SELECT pg_backend_pid()")
    ann.execute("CALL sign_in('ann')")
    bob.execute("SELECT log_in('bob')")
    return {"ann reads": answer(ann, "SELECT body FROM letters"), "nobody reads": answer(nobody, "SELECT body FROM letters"),
            "ann writes as": answer(ann, "INSERT INTO letters (body) VALUES ('by ann') RETURNING owner")}


def by_hand(dsn):
    """The same in the application's own statements, whose first says nothing of what follows. Returns what a stranger finds, and what ann does."""
    ann, bob = connect(dsn), connect(dsn)
    for conn, name in ((ann, "ann"), (bob, "bob")):
        conn.execute("INSERT INTO visits VALUES (pg_backend_pid(), %s)", [name])
    search = "SELECT name FROM visits WHERE pid = pg_backend_pid()"
    return answer(connect(dsn), search), answer(ann, search)


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    p = Pair(c, reference)
    p.both("CREATE TABLE visits (pid int, name text); CREATE TABLE a_log (pid int DEFAULT pg_backend_pid())")
    c.split("ga", "a_*", "s1")  # which must not be blocked
    p.judge("before the router has seen a search", True, by_hand(p.dsns[0]) in (([], [("ann",)]), ([], REFUSED)))
    p.both("DELETE FROM visits")
    p.judge("after that", ([], [("ann",)]), by_hand(p.dsns[0]))
    p.compare("INSERT INTO a_log DEFAULT VALUES", may_refuse=False)
    p.judge("a search in another store", REFUSED, answer(p.ours, "DELETE FROM a_log WHERE pid = pg_backend_pid()"))
    p.judge("an id that is stored there", answer(p.ours, "SELECT pg_backend_pid()"), answer(p.ours, "INSERT INTO a_log VALUES (pg_backend_pid()) RETURNING pid"))
    p.both(SCHEMA)
    p.judge("a policy", *map(play, reversed(p.dsns)))
    p.finish()
