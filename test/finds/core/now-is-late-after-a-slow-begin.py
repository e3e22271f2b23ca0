#!/usr/bin/python3
"""now() is the time of BEGIN, although the client is slow to follow it, its last transaction had no use for the first store, and this
one needs that store's time. CONTROL=1 leaves the earlier transactions out.
"""
# Judges time.
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

ORDER = ("SELECT count(*) FROM far", "SELECT age_of_transaction() > '0.5 s'")

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE near (n int); CREATE TABLE far (n int);
        CREATE FUNCTION age_of_transaction() RETURNS interval LANGUAGE sql AS 'SELECT clock_timestamp() - now() FROM (SELECT count(*) FROM near) n'""")
    c.split("g", "far", "s1")
    conn.execute(f"BEGIN; {'; '.join(ORDER)}; COMMIT")
    for _ in range(0 if CONTROL else 40):
        conn.execute("BEGIN; TABLE far; COMMIT")
    conn.execute("BEGIN")
    time.sleep(1)
    got = [answer(conn, sql) for sql in ORDER][-1]
    verdict(got == [(True,)], f"a second after BEGIN, the transaction is over half a second old: {got}")
