#!/usr/bin/python3
"""A cursor that is read by the protocol's Execute, and not by FETCH, has its volatile functions see its own transaction's update of a hot row."""
import os
import socket
import struct

from crowd import SELL, STOCK, compare
from rig import answer, connect

SCHEMA = STOCK + """CREATE FUNCTION left_over() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT qty FROM stock WHERE id = 1); END $$;
    CREATE FUNCTION recount() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET qty = 500 WHERE id = 1; RETURN 1; END $$"""


def execute(conn, name):
    with socket.socket(fileno=os.dup(conn.fileno())) as s:
        s.settimeout(20)
        body = name + b"\0" + bytes(4)
        s.sendall(b"E" + struct.pack("!i", len(body) + 4) + body + b"S\0\0\0\4")
        stream, got = s.makefile("rb"), []
        while True:
            kind, body = stream.read(1), stream.read(struct.unpack("!i", stream.read(4))[0] - 4)
            if kind == b"Z":
                return got
            got.append(body[6:] if kind == b"D" else body[:60])


def case(function):
    def play(dsn):
        with connect(dsn, sslmode="disable") as conn:
            for sql in ("BEGIN", f"DECLARE k CURSOR FOR SELECT {function}()", SELL):
                conn.execute(sql)
            return execute(conn, b"k"), answer(conn, "COMMIT"), answer(conn, "SELECT qty FROM stock WHERE id = 1")
    return play


compare(SCHEMA, {"a function that writes": case("recount"), "one that reads": case("left_over")}, defers=True)
