#!/usr/bin/python3
# Judges time.
"""On a hot table, an UPDATE of a row that its own transaction has locked does not wait, however that lock was taken."""
import sys
import time

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Load, cluster, connect, plain, verdict

SCHEMA = """
CREATE TABLE seats (id int PRIMARY KEY, code text NOT NULL UNIQUE, hall int NOT NULL, free int NOT NULL);
CREATE TABLE halls (id int PRIMARY KEY);
CREATE TABLE nights (room int, night date, free int NOT NULL, PRIMARY KEY (room, night));
CREATE TABLE blocks (wing char(2), id int, free int NOT NULL, PRIMARY KEY (wing, id));
INSERT INTO seats VALUES (0, 'z', 0, 1000000), (1, 'a', 1, 1000000);
INSERT INTO halls VALUES (0), (1);
INSERT INTO nights VALUES (0, '2030-05-01', 1000000), (1, '2030-05-01', 1000000);
INSERT INTO blocks VALUES ('N1', 0, 1000000), ('N1', 1, 1000000);
"""
TAKE = "UPDATE seats SET free = free - 1 WHERE id = 1"
PLAIN = ("SELECT free FROM seats WHERE id = 1 FOR UPDATE", TAKE)
CASES = {
    "by primary key": PLAIN,
    "by another unique key": ("SELECT free FROM seats WHERE code = 'a' FOR UPDATE", TAKE),
    "by an array": ("SELECT free FROM seats WHERE id = ANY ('{1}') ORDER BY id FOR UPDATE", TAKE),
    "by a column that is no key": ("SELECT free FROM seats WHERE hall = 1 FOR UPDATE", TAKE),
    "in a join": ("SELECT free FROM seats s JOIN halls h ON h.id = s.hall WHERE s.id = 1 FOR UPDATE OF s", TAKE),
    "with NOWAIT": ("SELECT free FROM seats WHERE id = 1 FOR UPDATE NOWAIT", TAKE),
    "with SKIP LOCKED": ("SELECT free FROM seats WHERE id = 1 FOR UPDATE SKIP LOCKED", TAKE),
    "FOR SHARE": ("SELECT free FROM seats WHERE id = 1 FOR SHARE", TAKE),
    "by an update of the hall": ("UPDATE seats SET free = free + 1 WHERE hall = 1", TAKE),
    "by an upsert": ("INSERT INTO seats VALUES (1, 'a', 1, 1) ON CONFLICT (id) DO UPDATE SET free = seats.free + 1", TAKE),
    "by a primary key with a date": ("SELECT free FROM nights WHERE room = 1 AND night = '2030-05-01' FOR UPDATE",
                                     "UPDATE nights SET free = free - 1 WHERE room = 1 AND night = '2030-05-01'"),
    "by a primary key with a char(2)": ("SELECT free FROM blocks WHERE wing = 'N1' AND id = 1 FOR UPDATE",
                                        "UPDATE blocks SET free = free - 1 WHERE wing = 'N1' AND id = 1"),
}
CROWD = """BEGIN;
UPDATE seats SET free = free - 1 WHERE id = 0;
UPDATE nights SET free = free - 1 WHERE room = 0 AND night = '2030-05-01';
UPDATE blocks SET free = free - 1 WHERE wing = 'N1' AND id = 0;
\\sleep 10 ms
COMMIT;
"""


def alone(dsn: str, lock: str, update: str) -> float:
    """How long the update takes with no other client at work."""
    with connect(dsn) as conn:
        conn.execute("BEGIN")
        conn.execute(lock)
        start = time.time()
        conn.execute(update)
        took = time.time() - start
        conn.execute("COMMIT")
        return took


with cluster("shared", nodes=1) as c, plain() as reference:
    routers, wrong = c.routers(), []
    for dsn in (routers[0], reference):
        connect(dsn).execute(SCHEMA)
    for name, case in CASES.items():
        Load(routers, [(CROWD, 1)], 0, 12, 1).result()  # on other rows; the tables are now hot
        took = min(alone(routers[0], *(PLAIN if CONTROL else case)) for _ in range(2))
        print(f"locked {name}: expected the update to take {alone(reference, *case):.3f} s, got {took:.3f} s", flush=True)
        if took > 0.5:
            wrong.append(name)
    lock, update = PLAIN if CONTROL else CASES["by another unique key"]
    order = f"BEGIN;\n{lock};\n{update};\n\\sleep 2 ms\nCOMMIT;\n"
    print("100 orders/s from 32 clients for 15 s, locked by another unique key")
    print("  expected", Load([reference], [(order, 1)], 100, 32, 15).result())
    got = Load(routers, [(order, 1)], 100, 32, 15).result(grace=60)
    print("  got     ", got)
    if got.slowest() > LIMIT or got.unanswered or got.failed():
        wrong.append("the sale")
    verdict(not wrong, f"waited for their own locks: {wrong}")
