#!/usr/bin/python3
"""Stored code of a moved table stores the session's pg_backend_pid(), also beside a search of pg_stat_activity or pg_locks. If it passes
that id on to such a search in a variable or an argument, or looks at other sessions, it is refused. The control leaves the table in the first store.
"""
from pair import REFUSED, pair
from rig import CONTROL, answer, connect

MINE = "FROM pg_stat_activity a WHERE a.pid = pg_backend_pid()"
KEPT = [
    f"INSERT INTO a_log SELECT pg_backend_pid(), state {MINE}",
    f"INSERT INTO a_log DEFAULT VALUES; UPDATE a_log SET state = (SELECT state {MINE}), pid = pg_backend_pid()",
    """INSERT INTO a_log SELECT DISTINCT me, state FROM pg_locks l JOIN pg_stat_activity a ON a.pid = l.pid
       WHERE granted AND (pg_catalog.pg_backend_pid()) = "a"."pid" AND EXISTS (SELECT * FROM pg_locks WHERE pid = pg_backend_pid())""",
    f"EXECUTE 'INSERT INTO a_log SELECT pg_backend_pid(), state {MINE}'; PERFORM FROM a_log",
]
PASSED_ON = [
    "INSERT INTO a_log (pid, state) VALUES (me, (SELECT min(state) FROM pg_stat_activity WHERE datname = datname))",
    "INSERT INTO a_log SELECT me, state FROM pg_stat_activity WHERE pid = me",
    "INSERT INTO a_log VALUES (me, state_of(pg_backend_pid()))",
    f"INSERT INTO a_log SELECT pid, state {MINE}",
    f"INSERT INTO a_log SELECT (to_json(a) ->> 'pid')::int, state {MINE}",
    "INSERT INTO a_log SELECT me, state FROM pg_stat_get_activity(me)",
    "INSERT INTO a_log SELECT me, state FROM pg_stat_activity JOIN (VALUES (me)) v (pid) USING (pid)",
    "INSERT INTO a_log SELECT me, state FROM running WHERE id BETWEEN me AND me",
    "EXECUTE 'INSERT INTO a_log SELECT $1, state FROM pg_stat_activity' || ' WHERE pid = $1' USING me; PERFORM FROM a_log",
]

with pair("CREATE TABLE a_log (pid int, state text)", "" if CONTROL else "a_*", "") as p:
    p.ours.execute("""CREATE VIEW running AS SELECT pid AS id, state FROM pg_stat_activity;
        CREATE FUNCTION state_of(id int) RETURNS text LANGUAGE sql AS 'SELECT state FROM pg_stat_activity WHERE pid = id'""")

    def logs_itself(sql: str) -> object:
        conn = connect(p.dsns[0])
        conn.execute("DELETE FROM a_log")
        return REFUSED if answer(conn, sql) == REFUSED else answer(conn, "TABLE a_log") == answer(conn, "SELECT pg_backend_pid(), 'active'")

    for body in KEPT + PASSED_ON:
        p.ours.execute(f"CREATE OR REPLACE FUNCTION note() RETURNS void LANGUAGE plpgsql AS $$ DECLARE me int := pg_backend_pid(); BEGIN {body}; END $$")
        p.judge(body, CONTROL or body in KEPT or REFUSED, logs_itself("SELECT note()"))
    p.judge("a client's own", True, logs_itself(KEPT[0]))
    p.finish()
