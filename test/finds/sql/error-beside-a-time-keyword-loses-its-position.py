#!/usr/bin/python3
"""In a transaction that began in another store, an error in a statement that has CURRENT_TIMESTAMP has no position, so psql and editors cannot point at the mistake.
CONTROL=1 writes now() instead."""
import psycopg
from pair import pair
from rig import CONTROL

NOW = "now()" if CONTROL else "CURRENT_TIMESTAMP"


def position(conn, sql):
    try:
        conn.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate, error.diag.statement_position


with pair("CREATE TABLE a_orders (id int PRIMARY KEY, at timestamptz); CREATE TABLE notes (id int)", s2="") as p:
    for sql in (f"SELECT {NOW}, missing FROM a_orders", f"SELECT missing, {NOW} FROM a_orders", f"UPDATE a_orders SET at = {NOW} WHERE missing = 1",
                f"select 'é',   {NOW}, o.id, O.missing from a_orders o", f"SELECT {NOW}, 1 + 2, id  +  at FROM a_orders"):
        for before in ("SELECT", "BEGIN; SELECT FROM notes"):
            got = []
            for conn in (p.theirs, p.ours):
                conn.execute(before)
                got.append(position(conn, sql))
                conn.execute("ROLLBACK")
            p.judge(f"{before}; {sql}", *got)
    p.finish()
