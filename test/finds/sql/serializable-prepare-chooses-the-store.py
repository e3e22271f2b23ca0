#!/usr/bin/python3
"""A SERIALIZABLE transaction that prepared a statement, and then used only another store's tables, was refused for good with 0A000.
It may get one 40001, as when it first comes to a store that it was not expected in. CONTROL=1 prepares nothing."""
import itertools

from pair import REFUSED, pair
from rig import CONTROL, answer, connect

ids = itertools.count()


def play(dsn: str, mode: str, prepared: str, new: int) -> object:
    with connect(dsn, prepare_threshold=None) as reader, connect(dsn) as writer:
        reader.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE {mode}")
        if not CONTROL:
            reader.pgconn.prepare(b"q", prepared.encode())
        writer.execute(f"INSERT INTO a_orders VALUES ({new})")
        seen = answer(reader, f"SELECT count(*) FROM a_orders WHERE id = {new}")
        return seen, answer(reader, "COMMIT")


with pair("CREATE TABLE a_orders (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY)", s2="") as p:
    for mode, prepared in (("", "TABLE notes"), ("READ ONLY", "SELECT id FROM notes"), ("READ ONLY DEFERRABLE", "SELECT FROM notes")):
        got = play(p.dsns[0], mode, prepared, next(ids))
        if got == ("ERROR 40001", "ROLLBACK"):
            got = play(p.dsns[0], mode, prepared, next(ids))
        p.judge(f"{mode} after {prepared}", play(p.dsns[1], mode, prepared, next(ids)), got)
    for number, prepared in enumerate(("TABLE notes", "DELETE FROM notes")):  # only the first has been learnt
        p.ours.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        p.ours.pgconn.prepare(f"q{number}".encode(), prepared.encode())
        p.ours.execute("TABLE notes")
        p.judge(f"two stores' tables after {prepared}", REFUSED, answer(p.ours, "TABLE a_orders"))
        p.ours.execute("ROLLBACK")
    p.finish()
