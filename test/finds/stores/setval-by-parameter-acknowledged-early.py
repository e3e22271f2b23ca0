#!/usr/bin/python3
"""SELECT setval($1, $2) waits for the standbys even with synchronous_commit = off. CONTROL=1 names the sequence by a constant.
"""
from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared") as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("CREATE TABLE t (id bigserial PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)")
    conn.execute("SET synchronous_commit = off")
    statement = ("SELECT setval('t_id_seq', %s)", [1000]) if CONTROL else ("SELECT setval(%s, %s)", ["t_id_seq", 1000])
    with busy(dsn, "SELECT count(*) FROM t"):
        conn.execute("SELECT count(*) FROM t")
        fault = Isolation(c, "shared")
        fault.cut()
        setval = Background(lambda: conn.execute(*statement).fetchall())
        setval.join(0.3)
        print("answered with no standby in reach:", not setval.is_alive())
        fault.lose()
        setval.join(30)
    drawn = answer(connect(dsn), "SELECT nextval('t_id_seq')")
    verdict(setval.result != [(1000,)] or drawn[0][0] > 1000, f"setval gave {setval.result}; expected a next value over 1000, got {drawn}")
