#!/usr/bin/python3
"""Two roles swap names on a direct connection, and the other store is kept from following. No way to take a role gives the former guest the clerk's
rights there. Once it has followed, a session that was open all along is still the role that it took. CONTROL=1 swaps them through a router."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login, outcome
from rig import CONTROL, answer, cluster, connect, verdict
from stores.helpers import until

WAYS = ["SET ROLE clerk", "BEGIN; SET LOCAL ROLE clerk", "BEGIN; SELECT set_config('role', 'clerk', true)", "BEGIN; TABLE notes; SET ROLE clerk",
        "DO $$ BEGIN SET ROLE clerk; END $$"]


def settled(conn, sql):
    got = []
    until(lambda: got.append(answer(conn, sql)) or got[-1] != "ERROR 40001", 60, "the store does not follow")
    return got[-1]


with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE clerk; CREATE ROLE guest; CREATE ROLE web LOGIN NOINHERIT PASSWORD '{PASSWORD}' IN ROLE clerk, guest;
        CREATE TABLE orders (id int); CREATE TABLE notes (id int); CREATE TABLE people (id int); GRANT SELECT ON orders, people TO clerk; GRANT SELECT ON notes TO web""")
    c.split("orders", "orders,notes", "s1")
    guest, clerk = login(router, "web"), login(router, "web")
    guest.execute("SET ROLE guest")
    clerk.execute("SET ROLE clerk")
    first, later = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    if not CONTROL:
        first.execute("SELECT pg_advisory_lock_shared(hashtextextended('cleave ddl', 0))")
    (connect(router) if CONTROL else first).execute("ALTER ROLE clerk RENAME TO spare; ALTER ROLE guest RENAME TO clerk; ALTER ROLE spare RENAME TO guest")
    for store in first, later:  # so that a new connection must take the role
        store.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'web'")
    early = {table: answer(guest, f"TABLE {table}") for table in ("people", "orders")}
    early |= {way: outcome(router, "web", f"{way}; TABLE orders") for way in WAYS}
    first.close()
    until(lambda: answer(later, "SELECT has_table_privilege('guest', 'orders', 'SELECT')") == [(True,)], 60, "the store does not follow")
    late = [settled(conn, sql) for conn in (guest, clerk) for sql in ("SELECT current_user::text", "TABLE people", "TABLE orders")]
    late += [outcome(router, "web", f"SET ROLE {role}; TABLE orders") for role in ("clerk", "guest")]
    wanted = [[("clerk",)], "ERROR 42501", "ERROR 42501", [("guest",)], [], [], "ERROR 42501", "SET"]
    verdict(set(map(str, early.values())) <= {"ERROR 42501", "ERROR 40001"} and late == wanted, f"before it has followed {early}, and afterwards {late}")
