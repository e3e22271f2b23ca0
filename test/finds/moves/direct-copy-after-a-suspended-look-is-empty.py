#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A client that bypasses the routers runs COPY table TO of a table that has left the store, straight after a suspended portal has described it, or
with a privilege that it lacked when it looked. Both once got no rows, and pg_get_sequence_data showed a moved sequence used up. All are refused.
A monitor still gets the sizes that PostgreSQL gives. CONTROL=1 leaves the looks and the sequence out.
"""
import pathlib
import socket
import struct
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, PG_BIN, answer, cluster, connect, verdict

LOOK = "SELECT 1 FROM generate_series(1, 3)" if CONTROL else "SELECT pg_get_indexdef(indexrelid) FROM pg_index, generate_series(1, 3) WHERE indrelid = 't'::regclass"
SIZES = """SELECT pg_relation_size(oid), pg_relation_size(oid, 'fsm'), pg_table_size(oid), pg_indexes_size(oid), pg_total_relation_size(oid)
    FROM pg_class WHERE relname IN ('t', 't_pkey', 'bare') ORDER BY oid"""
wrong = []


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def portal(name: bytes, sql: str) -> bytes:
    return message(b"P", b"%s\0%s\0\0\0" % (name, sql.encode())) + message(b"B", b"%s\0%s\0" % (name, name) + bytes(6))


def execute(name: bytes, rows: int) -> bytes:
    return message(b"E", name + b"\0" + struct.pack("!i", rows))


def outcomes(conn: psycopg.Connection, flight: bytes) -> list[str]:
    """How each command ends: suspended, with its tag, or with its SQLSTATE."""
    with socket.fromfd(conn.pgconn.socket, socket.AF_INET, socket.SOCK_STREAM) as raw, raw.makefile("rb") as replies:
        raw.settimeout(60)
        raw.sendall(flight)
        ends = []
        while (head := replies.read(5))[:1] != b"Z":
            fields = replies.read(struct.unpack("!i", head[1:])[0] - 4).decode("latin1").split("\0")
            ends += {b"s": ["suspended"], b"C": fields[:1], b"E": [f[1:] for f in fields if f.startswith("C")]}.get(head[:1], [])
    conn.close()
    return ends


def expect(what: str, got: object, *allowed: object) -> None:
    if got not in allowed:
        wrong.append(f"{what}: {got}")


EXPORT = message(b"Q", b"/* export */ COPY t TO STDOUT\0")
with cluster("shared,s1", nodes=1, routers=1) as c:
    routed = connect(c.routers()[0])
    routed.execute("""CREATE TABLE t (k serial PRIMARY KEY, v text) WITH (autovacuum_enabled = off); CREATE TABLE bare (k int);
        INSERT INTO t (v) SELECT repeat(md5(i::text), i * i) FROM generate_series(1, 200) i; CREATE SEQUENCE stays; SELECT nextval('stays');
        CREATE TABLE here (k int); CREATE ROLE monitor LOGIN PASSWORD 'monitor' IN ROLE pg_monitor""")
    c.split("g", "t,bare", "s1", finish=False)
    dsn = psycopg.conninfo.make_conninfo(c.primary("shared")["dsn"], sslmode="disable")

    for begin in "SELECT", "BEGIN":
        for name in b"", b"look":
            look = portal(name, LOOK) + execute(name, 1)
            for what, flight, last in (("a query", look + EXPORT, "CL001"),
                                       ("a portal", portal(b"copy", "COPY t TO STDOUT") + look + execute(b"copy", 0) + message(b"S"), "CL001"),
                                       ("a table that stayed", look + message(b"Q", b"COPY here TO STDOUT\0"), "COPY 0"),
                                       ("the look's other rows", look + execute(name, 0) + message(b"S"), "SELECT 2")):
                direct = connect(dsn)
                direct.execute(begin)
                expect(f"{begin}, portal {name!r}, {what}", outcomes(direct, flight), ["suspended", last])

    for read_only in "on", "off":
        monitor = connect(dsn, user="monitor", password="monitor", options=f"-c default_transaction_read_only={read_only}")
        expect("a monitor's sizes", answer(monitor, SIZES), answer(connect(dsn, application_name="cleave test"), SIZES))
        expect("a monitor's look is refused", answer(monitor, LOOK) == "ERROR CL001", False, read_only == "on")
        routed.execute("GRANT pg_read_all_data TO monitor")
        expect(f"a new member, read-only {read_only}", outcomes(monitor, EXPORT), ["CL001"])
        routed.execute("REVOKE pg_read_all_data FROM monitor")

    if not CONTROL:
        data = "SELECT last_value, is_called FROM pg_catalog.pg_get_sequence_data('{}')".format
        expect("a moved sequence", answer(connect(dsn), data("t_k_seq")), "ERROR CL001")
        expect("one that stayed", answer(connect(dsn), data("stays")), [(1, True)])
        expect("a moved one through a router", answer(routed, data("t_k_seq")), [(200, True)])
        for sequence, status in ("t_k_seq", 1), ("stays", 0):
            expect(f"pg_dump of {sequence}", subprocess.run([f"{PG_BIN}/pg_dump", "-t", sequence, dsn], stdout=subprocess.DEVNULL).returncode, status)
    verdict(not wrong, "\n".join(wrong))
