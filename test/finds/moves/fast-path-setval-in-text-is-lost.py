#!/usr/bin/python3
"""A direct client's hand-written fast-path call of setval, with its arguments in text, is refused or kept in a store that the sequence has left.
CONTROL=1 leaves the move out."""
import pathlib
import socket
import struct
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SETVAL = 1576
CALL = struct.pack("!ihh", SETVAL, 0, 2) + b"".join(struct.pack("!i", len(text)) + text for text in (b"t_k_seq", b"500")) + struct.pack("!h", 0)


def call(dsn):
    """Returns the kinds of the messages that answer it."""
    direct, replies = connect(dsn, sslmode="disable"), b""
    with socket.fromfd(direct.fileno(), socket.AF_INET, socket.SOCK_STREAM) as wire, wire.makefile("rb") as incoming:
        wire.settimeout(120)
        wire.sendall(b"F" + struct.pack("!i", 4 + len(CALL)) + CALL)
        while not replies.endswith(b"Z"):
            kind, size = struct.unpack("!ci", incoming.read(5))
            incoming.read(size - 4)
            replies += kind
    return replies


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k serial)")
    if not CONTROL:
        c.split("g", "t", "s1")
    replies = call(c.primary("shared")["dsn"])
    got = answer(db, "INSERT INTO t DEFAULT VALUES RETURNING k")
    assert call(c.primary("shared" if CONTROL else "s1")["dsn"]) == b"VZ" and answer(db, "SELECT nextval('t_k_seq')") == [(501,)], "the owner must take it"
    verdict(got == [(501,)] or b"E" in replies and not CONTROL, f"the call was answered with the messages {replies.decode()}, and the next id was {got}")
