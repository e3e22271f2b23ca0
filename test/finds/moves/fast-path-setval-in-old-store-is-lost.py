#!/usr/bin/python3
"""A direct client's fast-path call of setval, in a store that the sequence has left, succeeds and is lost. CONTROL=1 leaves the move out."""
import ctypes
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from psycopg.pq import _pq_ctypes
from rig import CONTROL, answer, cluster, connect, verdict

SETVAL = 1576


class Argument(ctypes.Structure):
    _fields_ = [("length", ctypes.c_int), ("is_int", ctypes.c_int), ("bytes", ctypes.c_char_p)]


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k serial)")
    if not CONTROL:
        c.split("g", "t", "s1")
    direct = connect(c.primary("shared")["dsn"])
    (sequence,), = direct.execute("SELECT 't_k_seq'::regclass::oid")
    arguments = (Argument * 2)(Argument(4, 0, sequence.to_bytes(4, "big")), Argument(8, 0, (500).to_bytes(8, "big")))
    result, length = ctypes.create_string_buffer(8), ctypes.c_int()
    _pq_ctypes.pq.PQfn(ctypes.c_void_p(direct.pgconn.pgconn_ptr), SETVAL, result, ctypes.byref(length), 0, arguments, 2)
    done, got = int.from_bytes(result.raw, "big"), answer(db, "INSERT INTO t DEFAULT VALUES RETURNING k")
    owner = connect(c.primary("shared" if CONTROL else "s1")["dsn"])
    arguments[0] = Argument(4, 0, owner.execute("SELECT 't_k_seq'::regclass::oid").fetchone()[0].to_bytes(4, "big"))
    _pq_ctypes.pq.PQfn(ctypes.c_void_p(owner.pgconn.pgconn_ptr), SETVAL, result, ctypes.byref(length), 0, arguments, 2)
    assert answer(db, "SELECT nextval('t_k_seq')") == [(501,)], "the owner must take it"
    bound = direct.pgconn.exec_params(b"SELECT $1::regclass", [sequence.to_bytes(4, "big")], None, [1])
    assert bound.get_value(0, 0) == b"t_k_seq", "a query may name it"
    verdict(done != 500 or got == [(501,)], f"setval gave {done}, and the next id was {got}")
