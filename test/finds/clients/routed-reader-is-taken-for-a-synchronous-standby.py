#!/usr/bin/python3
"""A router gives a reader nothing before a later commit, so no commit may wait for that reader. One that synchronous_standby_names lists is refused,
and cut off if it is listed later. Any other is served, and its cancel request works through another router too."""
import socket
import subprocess
import threading

import psycopg
from psycopg.conninfo import conninfo_to_dict

from feedkit import until
from rig import PG_BIN, PORT, answer, cluster, connect, plain, verdict


def reader(name, **options):
    try:
        return connect(routers[0], replication="database", application_name=name, options="--cleave.store=outside", **options)
    except psycopg.OperationalError as error:
        return str(error)


def pump(source, sink):
    while data := source.recv(4096):
        sink.sendall(data)
    sink.shutdown(socket.SHUT_WR)


def balance(listener):
    """Gives each router one connection, in turn."""
    for dsn in routers:
        client, router = listener.accept()[0], socket.create_connection(("127.0.0.1", int(conninfo_to_dict(dsn)["port"])))
        for ends in (client, router), (router, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()


with cluster("shared", nodes=1) as c, plain(settings="-c max_prepared_transactions=20 -c wal_level=logical") as target:
    direct = connect(target)
    direct.execute("CREATE ROLE keeper SUPERUSER LOGIN PASSWORD 'pw'")
    c("dev", "down", "--dir", c.dir)
    file = c.dir / "cluster.yaml"
    indent = file.read_text().split("stores:\n")[1].split("-")[0]
    file.write_text(file.read_text().replace("\nrouters:", f"\n{indent}- {{name: outside, external: '{target.replace('app@', 'keeper:pw@')}'}}\nrouters:"))
    c("dev", "up", "--dir", c.dir)
    routers = c.routers()
    direct.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")

    threading.Thread(target=balance, args=[socket.create_server(("127.0.0.1", PORT + 198))], daemon=True).start()
    balanced = reader("other", port=PORT + 198, sslmode="disable")
    balanced.pgconn.send_query(b"SELECT pg_sleep(60)")
    assert until(lambda: answer(direct, "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'PgSleep'", [balanced.info.backend_pid]))
    balanced.cancel()
    cancelled = balanced.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)

    listed = reader("Warehouse")
    listed.pgconn.send_query(b"START_REPLICATION SLOT search LOGICAL 0/0")
    assert until(lambda: answer(direct, "SELECT 1 FROM pg_replication_slots WHERE active"))
    standby = subprocess.Popen([f"{PG_BIN}/pg_receivewal", "--synchronous", "-D", c.dir.parent, "-d", f"{target}?application_name=standby"])
    try:
        assert until(lambda: answer(direct, "SELECT 1 FROM pg_stat_replication WHERE application_name = 'standby' AND flush_lsn IS NOT NULL"))
        direct.execute("""ALTER SYSTEM SET synchronous_standby_names = 'FIRST 1 ("warehouse", standby)'""")
        direct.execute("SELECT pg_reload_conf()")
        cut_off = until(lambda: not answer(direct, "SELECT 1 FROM pg_replication_slots WHERE active"))
        again, other = until(lambda: "synchronous_standby_names" in str(reader("Warehouse"))), until(lambda: not isinstance(reader("first"), str))
    finally:
        standby.kill()
    verdict(cancelled == b"57014" and cut_off and again and other, f"the cancel gave {cancelled}; cut off: {cut_off}; then refused: {again}; another is served: {other}")
