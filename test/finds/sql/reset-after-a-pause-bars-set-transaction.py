#!/usr/bin/python3
"""With a start-up search_path, SET TRANSACTION may follow BEGIN, a pause and RESET ALL. CONTROL=1 gives no start-up option."""
import time

from pair import pair
from rig import CONTROL, answer, connect


def run(dsn):
    conn = connect(dsn, options="" if CONTROL else "-c search_path=x,public")
    conn.execute("BEGIN")
    time.sleep(0.3)
    return [answer(conn, sql) for sql in ("RESET ALL", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")]


with pair("CREATE TABLE a_t (id int PRIMARY KEY)", s2="") as p:
    p.judge("SET TRANSACTION", run(p.dsns[1]), run(p.dsns[0]))
    p.finish()
