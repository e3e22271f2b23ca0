#!/usr/bin/python3
"""PostgreSQL takes a transaction's snapshot when a driver prepares or binds the first query. Through a router that query saw what committed
until it ran, and the isolation level could still be changed."""
import itertools
import os
import socket
import struct

import psycopg
from pair import pair
from rig import answer, connect

TABLES = ("a_orders", "notes")
FLUSH, SYNC = (b"H", b""), (b"S", b"")
BIND = (b"B", b"\0q\0" + bytes(6))
ids = itertools.count()


def parse(sql: str) -> tuple[bytes, bytes]:
    return b"P", b"q\0" + sql.encode() + bytes(3)


def send(conn: psycopg.Connection, last: bytes, *messages: tuple[bytes, bytes]) -> None:
    """Sends messages past the driver, and reads the replies up to the first of a kind."""
    with socket.socket(fileno=os.dup(conn.pgconn.socket)) as raw:
        raw.settimeout(60)
        raw.sendall(b"".join(kind + struct.pack("!i", 4 + len(body)) + body for kind, body in messages))
        with raw.makefile("rb") as replies:
            kind = b""
            while kind != last:
                kind, length = struct.unpack("!ci", replies.read(5))
                body = replies.read(length - 4)
                assert kind != b"E", body


def play(dsn: str, level: str, how: str, sql: str, table: str, new: int) -> object:
    with connect(dsn, sslmode="disable", prepare_threshold=None) as reader, connect(dsn) as writer:
        if how == "bind":
            send(reader, b"Z", parse(sql), SYNC)
        if how == "flush":
            reader.execute(f"SET default_transaction_isolation = '{level}'")
            send(reader, b"1", parse(sql), FLUSH)
        else:
            reader.execute(f"BEGIN ISOLATION LEVEL {level}")
            send(reader, b"Z", BIND if how == "bind" else parse(sql), SYNC)
        if level == "read committed":
            return answer(reader, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        writer.execute(f"INSERT INTO {table} VALUES ({new})")
        return answer(reader, f"SELECT count(*) FROM {table} WHERE id = {new}")


def compare(levels: tuple[str, ...], table: str) -> None:
    for level, how, sql in itertools.product(levels, ("parse", "bind", "flush"), ("TABLE a_orders", "DELETE FROM a_orders", "SELECT 1", "SHOW work_mem")):
        if (level, how) != ("read committed", "flush"):
            new = next(ids)
            p.judge(f"{how} {sql} at {level}, then {table}", *(play(dsn, level, how, sql, table, new) for dsn in reversed(p.dsns)))


for moved in ("", "a_*"):
    with pair("; ".join(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in TABLES), s1=moved, s2="") as p:
        compare(("read committed", "repeatable read", "serializable"), "a_orders")
        compare(("repeatable read",), "notes")
        if moved or p.wrong:
            p.finish()
