#!/usr/bin/python3
"""A member of pg_write_all_data sets a group's epoch on a direct connection, in three ways. CONTROL=1 only calls setval, with a new snapshot.

Promise: no role but a superuser can set cleave's sequences.
Cause: the guard is the check of domain cleave_settable (catalogedit/schema/22_setval.sql). A value can have that type without passing it, as
a view's constant does after ALTER TYPE. And the check passes an OID that it does not see in pg_class: one that is stored before
its sequence is made, or one that is newer than the transaction's snapshot.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict
from roles import PASSWORD, everywhere, login

RETYPED = """CREATE TYPE pg_temp.box AS (seq regclass); CREATE TEMP VIEW v AS SELECT '(cleave.epoch_2)'::pg_temp.box AS b;
    ALTER TYPE pg_temp.box ALTER ATTRIBUTE seq TYPE cleave_settable; SELECT cleave_setval((b).seq, 9) FROM v"""
KEEP = """CREATE TEMP TABLE kept AS SELECT n::oid::regclass::cleave_settable AS seq
    FROM (SELECT max(oid)::bigint AS top FROM pg_class) t, generate_series(top + 1, top + 2000) n"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    everywhere([c.routers()[0]], f"CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_write_all_data; CREATE TABLE t (k int); CREATE TABLE u (k int)")
    c.split("g", "t", "s1")
    first = c.primary("shared")["dsn"]
    admin, keeper, early, late = connect(first), *(login(first, "loader") for _ in range(3))
    answer(keeper, KEEP)
    early.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    c("group", "create", "h", "--owner", "h", "--tables", "u")
    oid, epoch = admin.execute("SELECT tableoid, last_value FROM cleave.epoch_2").fetchone()
    ways = {"setval": (late, f"SELECT setval({oid}, 9)")}
    if not CONTROL:
        ways |= {"an old snapshot": (early, f"SELECT setval({oid}, 9)"), "a changed type": (late, RETYPED),
                 "a stored OID": (keeper, f"SELECT cleave_setval(seq, 9) FROM kept WHERE seq::oid = {oid}")}
    passed = []
    for way, (conn, sql) in ways.items():
        answer(conn, sql)
        conn.execute("ROLLBACK")
        if answer(admin, "SELECT last_value FROM cleave.epoch_2") != [(epoch,)]:
            passed.append(way)
            admin.execute("SELECT setval('cleave.epoch_2', %s)", [epoch])
    verdict(not passed, f"expected the epoch to stay {epoch}, and it was set by: {passed}")
