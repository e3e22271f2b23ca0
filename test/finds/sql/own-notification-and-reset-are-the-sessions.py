#!/usr/bin/python3
"""A session knows its own notifications, and no others, by their process id. RESET inside a statement gives a start-up option's value."""
from pair import REFUSED, pair
from rig import answer, connect

with pair("""CREATE TABLE a_t (id int PRIMARY KEY);
    CREATE FUNCTION tell(what text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('news', what); END $$;
    CREATE FUNCTION at_start() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RESET synchronous_commit; RETURN current_setting('synchronous_commit'); END $$
    """, s2="") as p:
    SENDS = ("NOTIFY news, 'x'", "SELECT tell('x')", "INSERT INTO a_t SELECT count(*) FROM a_t RETURNING tell('x')", "SELECT tell('x') FROM a_t LIMIT 1",
             "BEGIN; SELECT tell('x'); INSERT INTO a_t SELECT count(*) FROM a_t; COMMIT", "DO $$ BEGIN NOTIFY news, 'x'; COMMIT; END $$")

    def knows_its_own(dsn: str, asks: bool) -> list[bool]:
        conn, other, senders = connect(dsn), connect(dsn), []
        own = answer(conn, "SELECT pg_backend_pid()")[0][0] if asks else conn.info.backend_pid
        conn.add_notify_handler(lambda n: senders.append(n.pid))
        conn.execute("LISTEN news; NOTIFY news")
        for sql in SENDS:
            other.execute(sql)
            conn.execute(sql)
        while len(senders) <= 2 * len(SENDS):
            conn.execute("SELECT pg_sleep(0.01)")
        return [pid == own for pid in senders]

    for asks in False, True:
        p.judge(f"own notifications, {asks=}", knows_its_own(p.dsns[1], asks), knows_its_own(p.dsns[0], asks))
    ours, theirs = (connect(dsn, options="-c synchronous_commit=off") for dsn in p.dsns)
    p.judge("reset", answer(theirs, "SELECT at_start()"), answer(ours, "SELECT at_start()"))
    p.compare("SELECT at_start()", may_refuse=False)
    RESETS = "DO $$ BEGIN RESET ALL; COMMIT; END $$"
    p.compare(RESETS, may_refuse=False)
    p.judge("a procedure's commit would wait for no standby", REFUSED, answer(ours, RESETS))
    p.both("CREATE ROLE ann LOGIN PASSWORD 'pw'; ALTER ROLE ann SET synchronous_commit = off")
    p.judge("nor by the role's default", REFUSED, answer(connect(p.dsns[0], user="ann", password="pw"), RESETS))
    p.finish()
