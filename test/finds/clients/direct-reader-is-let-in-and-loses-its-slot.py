#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""From version 17, PostgreSQL can keep a `failover` slot for a reader that is connected to it. A store of several nodes cannot, so it refuses that reader, also after
a switchover. It still takes other direct clients and routed readers, and a routed one keeps its slot even if it has run DISCARD ALL."""
import psycopg

from feedkit import logical, until
from rig import answer, connect, verdict


def refusal(dsn, **options):
    try:
        connect(dsn, **options).close()
    except psycopg.OperationalError as error:
        return str(error)


with logical("shared") as c:
    router = c.routers()[0]
    reader = connect(router, replication="database")
    for command in b"DISCARD ALL", b"CREATE_REPLICATION_SLOT search LOGICAL test_decoding (FAILOVER)":
        assert not reader.pgconn.exec_(command).error_message
    reader.pgconn.send_query(b"START_REPLICATION SLOT search LOGICAL 0/0")
    assert until(lambda: answer(connect(c.primary("shared")["dsn"]), "SELECT routed IS NOT NULL FROM cleave.slots WHERE name = 'search'") == [(True,)])
    refused = [refusal(c.primary("shared")["dsn"], replication="database")]
    refused.append(refusal(c.primary("shared")["dsn"], replication="database", options="-c session_replication_role=replica"))
    c("switchover", "shared")
    refused.append(refusal(c.primary("shared")["dsn"], replication="database"))
    others = [refusal(c.primary("shared")["dsn"]), refusal(router), refusal(router, replication="database")]
    kept = answer(connect(router, options="--cleave.store=shared"), "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'search'")
    verdict(all("through a router" in str(said) for said in refused) and not any(others) and kept == [(1,)],
            f"direct readers got {refused}, the others {others}, and the routed slot is {kept}")
