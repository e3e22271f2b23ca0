#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A listener knows another session's notification by that session's process id, a login trigger fires once for each client, and
RESET ALL inside a statement gives a start-up option's value.
"""
from pair import pair
from rig import answer, connect

with pair("""CREATE TABLE logins (who name);
    CREATE FUNCTION note_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO public.logins VALUES (session_user); END';
    CREATE FUNCTION at_start() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RESET ALL; RETURN current_setting('synchronous_commit'); END $$;
    CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE EVENT TRIGGER note_login ON login EXECUTE FUNCTION note_login()""", "", "") as p:

    def knows_the_sender(dsn: str) -> bool:
        conn, sender, senders = connect(dsn), connect(dsn), []
        conn.add_notify_handler(lambda n: senders.append(n.pid))
        conn.execute("LISTEN news")
        sender.execute("NOTIFY news")
        while not senders:
            conn.execute("SELECT pg_sleep(0.01)")
        return senders == [sender.info.backend_pid]

    def logins(dsn: str) -> object:
        connect(dsn, user="ann", password="pw").execute("SELECT 1")
        return answer(connect(dsn), "SELECT count(*) FROM logins WHERE who = 'ann'")

    def reset(dsn: str) -> object:
        return answer(connect(dsn, options="-c synchronous_commit=off"), "SELECT at_start()")

    for case in knows_the_sender, logins, reset:
        p.judge(case.__name__, case(p.dsns[1]), case(p.dsns[0]))
    p.finish()
