#!/usr/bin/python3
"""PostgreSQL lists a subscriber in pg_stat_replication under its subscription's name, which is how monitors and cutover scripts ask for its lag, and what
synchronous_standby_names matches. One that reads through a router has another name, so such a query finds no row, and "is anyone behind?" is answered with no. No fault is needed.

Breaks the rule behind the promises. The manual does not mention the other name.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import logical, until
from rig import CONTROL, PORT, answer, connect, plain, verdict

BEHIND = "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'warehouse' AND replay_lsn < pg_current_wal_lsn()"


def behind(dsn, source, database):
    conn = connect(dsn)
    conn.execute("CREATE TABLE parcels (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE parcels")
    connect(elsewhere).execute(f"CREATE DATABASE {database}")
    subscriber = connect(elsewhere, dbname=database)
    subscriber.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    subscriber.execute(f"CREATE SUBSCRIPTION warehouse CONNECTION '{source}' PUBLICATION changes WITH (copy_data = false)")
    conn.execute("INSERT INTO parcels VALUES (1)")
    assert until(lambda: subscriber.execute("TABLE parcels").fetchall())
    assert until(lambda: conn.execute("SELECT FROM pg_stat_replication WHERE replay_lsn IS NOT NULL").rowcount)
    subscriber.execute("BEGIN; LOCK parcels")
    conn.execute("INSERT INTO parcels VALUES (2)")
    return answer(conn, BEHIND)


with logical("shared", nodes=1) as c, plain(settings="-c wal_level=logical") as reference, plain(PORT + 198, "-c wal_retrieve_retry_interval=200ms") as elsewhere:
    router = c.routers()[0]
    expected, got = behind(reference, reference, "theirs"), behind(router, c.primary("shared")["dsn"] if CONTROL else router, "ours")
    verdict(got == expected or str(got).startswith("ERROR"), f"expected {expected} subscribers that are behind, got {got}")
