#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A direct client whose default is SERIALIZABLE can log in to a standby, and one whose default is DEFERRABLE too does not wait to log in to the primary.

Cause: PostgreSQL takes a snapshot for any login trigger, and a store of several nodes with wal_level = logical has cleave_readers. CONTROL=1 disables it."""
import psycopg

from feedkit import make_logical, until
from rig import CONTROL, answer, cluster, connect, verdict

SERIALIZABLE = "-c default_transaction_isolation=serializable"


def refusal(dsn, options):
    try:
        connect(dsn, options=options, connect_timeout=10).close()
    except psycopg.OperationalError as error:
        return str(error)


with cluster("shared", routers=1) as c:
    make_logical(c)
    primary, standby = c.primary("shared")["dsn"], next(n["dsn"] for n in c.nodes("shared") if n["role"] == "standby")
    writer = connect(primary)
    assert until(lambda: answer(connect(standby), "SELECT 1 FROM cleave.slots"))
    if CONTROL:
        writer.execute("ALTER EVENT TRIGGER cleave_readers DISABLE")
        assert until(lambda: answer(connect(standby), "SELECT 1 FROM pg_event_trigger WHERE evtenabled = 'D'"))
    writer.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT")
    refused = [refusal(standby, SERIALIZABLE), refusal(primary, SERIALIZABLE + " -c default_transaction_read_only=on -c default_transaction_deferrable=on")]
    writer.execute("ROLLBACK")
    verdict(not any(refused), f"the standby and the primary gave {refused}")
