#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A listener on any router knows another session's notification by that session's process id. A login trigger that writes is refused, or
blocks the move, unless it spares pooled connections. RESET ALL inside a statement gives a start-up option's value, or is refused.
Code in any store gets the session's pg_backend_pid(), asked for or not, and a signal to no process gives false.
"""
import contextlib

import psycopg
from pair import REFUSED, Pair
from rig import answer, cluster, connect, plain

SCHEMA = """CREATE TABLE logins (who name); CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob LOGIN SUPERUSER PASSWORD 'pw';
    CREATE TABLE log (pid int DEFAULT pg_backend_pid());
    CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE a_log (parent int REFERENCES parent ON DELETE SET NULL, pid int, plain int DEFAULT pg_backend_pid());
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.pid := pg_backend_pid(); PERFORM pg_notify('news', '');
        ASSERT (SELECT state FROM pg_stat_activity a WHERE a.pid = pg_backend_pid()) = 'active'; RETURN NEW; END $$;
    CREATE TRIGGER note BEFORE INSERT OR UPDATE ON a_log FOR EACH ROW EXECUTE FUNCTION note();
    CREATE FUNCTION asks(OUT pid int) LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM a_log; EXECUTE 'SELECT pg_backend_pid()' INTO pid; END $$;
    CREATE FUNCTION at_start() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RESET ALL; RETURN current_setting('synchronous_commit'); END $$;
    CREATE FUNCTION resets() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RESET ALL; RETURN ('{NULL}'::text[])[1]; END $$;
    CREATE FUNCTION origin() RETURNS text LANGUAGE sql AS $$ SELECT source FROM pg_settings WHERE name = 'work_mem' $$;
    CREATE FUNCTION tells() RETURNS void LANGUAGE sql AS 'NOTIFY news';
    CREATE FUNCTION calls(f text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I()', f); END $$;
    CREATE TABLE said (q text); CREATE PROCEDURE says() LANGUAGE plpgsql AS 'BEGIN INSERT INTO said VALUES (current_query()); COMMIT; END'"""
NOTES = """CREATE OR REPLACE FUNCTION note_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
    BEGIN {} INSERT INTO public.logins VALUES (session_user); END $$"""
SPARES = "IF current_setting('cleave.pooled', true) = 'on' THEN RETURN; END IF;"
TRIGGER = "CREATE EVENT TRIGGER note_login ON login EXECUTE FUNCTION note_login()"

with cluster("shared,s1", nodes=1, routers=2) as c, plain() as reference:
    p = Pair(c, reference)
    p.both(SCHEMA + ";" + NOTES.format(""))
    p.judge("a login trigger that writes", REFUSED, answer(p.ours, TRIGGER))
    c("group", "create", "ga", "--owner", "ga", "--tables", "a_*")
    connect(c.primary("shared")["dsn"]).execute(TRIGGER)
    p.judge("blocks the move", True, "pooled connections" in c("check", "ga", "--to", "s1", check=False).stdout)
    p.theirs.execute(TRIGGER)
    direct = connect(c.primary("shared")["dsn"])
    with contextlib.suppress(psycopg.OperationalError):
        connect(p.dsns[0], user="bob", password="pw").execute("TABLE parent")
    p.judge("and fires for no pooled connection meanwhile", [(1,)], answer(direct, "SELECT count(*) FROM logins WHERE who = 'bob'"))
    for conn in direct, p.theirs:
        conn.execute(NOTES.format(SPARES))
    p.judge("nor can its function change to write", REFUSED, answer(p.ours, NOTES.format("")))
    for step in ("move", "ga", "--to", "s1"), ("flip", "ga"):
        c(*step)

    def knows_the_senders(dsns: list[str]) -> list[bool]:
        conn, others, senders, sent = connect(dsns[0]), [connect(dsn) for dsn in dsns], [], []
        conn.add_notify_handler(lambda n: senders.append(n.pid))
        conn.execute("LISTEN news")
        for sql in ("NOTIFY news", "INSERT INTO a_log DEFAULT VALUES", "BEGIN; DELETE FROM said; INSERT INTO a_log DEFAULT VALUES; COMMIT",
                    "DO $$ BEGIN NOTIFY news; COMMIT; END $$", "SELECT calls('tells')"):
            for other in others:
                other.execute(sql)
                sent.append(other.info.backend_pid)
        while len(senders) < len(sent):
            conn.execute("SELECT pg_sleep(0.01)")
        return [a == b for a, b in zip(senders, sent)]

    def logins(dsns: list[str]) -> object:
        connect(dsns[0], user="ann", password="pw").execute("SELECT 1")
        return answer(connect(dsns[0]), "SELECT count(*) FROM logins WHERE who = 'ann'")

    def own_id(dsns: list[str]) -> object:
        conn = connect(dsns[0])
        pid = answer(conn, "SELECT pg_backend_pid()")
        got = [answer(conn, sql) for sql in ("INSERT INTO a_log VALUES (NULL) RETURNING pid", "INSERT INTO a_log VALUES (1) RETURNING plain", "SELECT asks()")]
        conn.execute("DELETE FROM a_log WHERE parent IS NULL")
        connect(dsns[0]).execute("UPDATE a_log SET plain = 0")
        conn.execute("DELETE FROM parent")
        return [one == pid for one in got + [answer(conn, "SELECT pid FROM a_log")]]

    def unasked_id(dsns: list[str]) -> object:
        conns = [connect(dsns[0]) for _ in range(4)]
        steps = ["INSERT INTO log DEFAULT VALUES RETURNING pid", "INSERT INTO a_log DEFAULT VALUES RETURNING pid", "SELECT DISTINCT pg_backend_pid() FROM a_log",
                 "SELECT asks()"]
        conns[1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE log")
        ids = [{conn.execute(sql).fetchone() for sql in steps[i:] + steps[:i]} for i, conn in enumerate(conns)]
        conns[1].execute("COMMIT")
        return [found == {conn.execute("SELECT pg_backend_pid()").fetchone()} for conn, found in zip(conns, ids)]

    def signals(dsns: list[str]) -> object:
        conn, alive, gone = connect(dsns[0]), connect(dsns[1]), [connect(dsn) for dsn in dsns]
        pids = [5000000, 900000000, alive.info.backend_pid] + [other.info.backend_pid for other in gone]
        for other in gone:
            while answer(conn, f"SELECT pg_terminate_backend({other.info.backend_pid})") == [(True,)]:
                pass
        return [(answer(conn, f"SELECT pg_cancel_backend({pid})"), conn.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall()) for pid in pids]

    def sources(dsns: list[str]) -> object:
        conn = connect(dsns[0], options="-c work_mem=5MB")
        steps = ["SELECT", "SET work_mem = '5MB'", "RESET work_mem", "BEGIN; SET LOCAL work_mem = '5MB'", "COMMIT", "BEGIN; SET work_mem = '5MB'", "ROLLBACK", "SET jit TO DEFAULT",
                 "SET geqo = on", "RESET ALL"]
        return [conn.execute(sql) and answer(conn, "SELECT source FROM pg_settings WHERE name IN ('geqo', 'work_mem')") for sql in steps]

    def said(dsns: list[str]) -> object:
        conn = connect(dsns[0])
        conn.execute("/* one */ CALL says();")
        return answer(conn, "TABLE said")

    for case in knows_the_senders, logins, own_id, unasked_id, signals, sources, said:
        p.judge(case.__name__, case([reference] * 2), case(c.routers()))
    p.judge("a computed id of no process", REFUSED, answer(p.ours, "SELECT pg_cancel_backend(5000000 + n) FROM generate_series(1, 1) n"))
    for option, sql, right in [("synchronous_commit=off", "SELECT at_start()", REFUSED), ("array_nulls=off", "SELECT resets()", REFUSED),
                               ("work_mem=5MB", "SELECT origin()", REFUSED),
                               ("idle_session_timeout=1h", "SELECT at_start()", [("on",)])]:
        p.judge(option, right, answer(connect(p.dsns[0], options=f"-c {option}"), sql))
    p.finish()
