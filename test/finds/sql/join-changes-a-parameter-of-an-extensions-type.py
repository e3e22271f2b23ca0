#!/usr/bin/python3
"""An issn prints without its issue's number. A join in a READ COMMITTED transaction, or through a view that runs as its owner, printed such a
parameter for its fetch, which then found another issue's row or none. Each answer must be PostgreSQL's, or 0A000 for a value that would change.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

PLAIN, SPECIAL = "9771436452008", "9771436452015"

with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    conn = connect(dsn, prepare_threshold=None)
    conn.execute("CREATE EXTENSION isn; CREATE TABLE issues (id int PRIMARY KEY, code issn); CREATE TABLE stock (id int PRIMARY KEY, n int)")
    c.split("g", "stock", "s1")
    conn.execute(f"""INSERT INTO issues VALUES (1, '{PLAIN}'), (2, '{SPECIAL}')""")
    conn.execute("INSERT INTO stock SELECT n, n FROM generate_series(1, 3000) n")
    conn.execute("ANALYZE")
    conn.execute("""CREATE ROLE clerk; CREATE VIEW shown AS SELECT id, code FROM issues; GRANT SELECT ON shown TO clerk; GRANT SELECT, UPDATE ON stock TO clerk""")
    wrong = []
    for role, source in ("NONE", "issues"), ("clerk", "shown"):
        conn.execute(f"SET ROLE {role}")
        for begin in "SELECT", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ":
            for sql in (f"SELECT n FROM stock JOIN {source} i USING (id) WHERE code = %s::issn",
                        f"UPDATE stock SET n = n FROM {source} i WHERE i.id = stock.id AND code = %s::issn RETURNING n"):
                for code, right in (PLAIN, [[(1,)]]), (SPECIAL, [[(2,)], "ERROR 0A000"]):
                    conn.execute(begin)
                    if (got := answer(conn, sql, [code])) not in right:
                        wrong.append((begin, sql, code, got))
                    conn.execute("ROLLBACK")
    verdict(not wrong, f"{wrong}")
