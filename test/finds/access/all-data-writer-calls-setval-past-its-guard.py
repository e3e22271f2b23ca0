#!/usr/bin/python3
"""A member of pg_write_all_data must not set cleave's sequences by a call that the planner does not see: the helper of setval, an aggregate, or the
protocol's fast path. Its own calls still work, also one within another. CONTROL=1 tries only the last."""
import pathlib
import struct
import sys

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from rig import CONTROL, answer, cluster, connect, verdict
from roles import PASSWORD, everywhere, outcome
from wire import Client, message

SETVAL = 1576
CALLS = [
    "SELECT cleave_setval('cleave.epoch_1', 9)",
    "SELECT cleave_setval('cleave.epoch_1', 9, true)",
    """CREATE FUNCTION pg_temp.same(regclass, int) RETURNS regclass RETURN $1;
        CREATE AGGREGATE pg_temp.sets(bigint ORDER BY int) (sfunc = pg_temp.same, stype = regclass, initcond = 'cleave.epoch_1', finalfunc = setval);
        SELECT pg_temp.sets(9) WITHIN GROUP (ORDER BY 1 + 0)""",
    "CREATE OPERATOR pg_temp.### (leftarg = regclass, rightarg = bigint, function = setval); SELECT 'cleave.epoch_1' OPERATOR(pg_temp.###) 9",
    "SELECT setval('t_k_seq', setval('cleave.epoch_1', 9))",
    "CREATE FUNCTION pg_temp.nine() RETURNS bigint RETURN setval('cleave.epoch_1', 9); SELECT setval('t_k_seq', pg_temp.nine())",
    """CREATE FUNCTION pg_temp.again(boolean) RETURNS bigint RETURN 1; CREATE OR REPLACE FUNCTION pg_temp.again(boolean) RETURNS bigint
        RETURN CASE WHEN $1 THEN pg_temp.again(false) ELSE setval('cleave.epoch_1', 9) END; SELECT setval('t_k_seq', pg_temp.again(true))""",
]


def fast_path(dsn: str, binary: bool, arguments: list[bytes]) -> list[str]:
    call = struct.pack("!ihhh", SETVAL, 1, binary, 2) + b"".join(struct.pack("!i", len(a)) + a for a in arguments) + struct.pack("!h", 0)
    return Client(dsn, timeout=120, user="loader", password=PASSWORD).ask(message("F", call))


with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_write_all_data; CREATE TABLE t (k serial)")
    c.split("g", "t", "s1")
    owner = c.primary("s1")["dsn"]
    oid, before = connect(owner).execute("SELECT tableoid, last_value FROM cleave.epoch_1").fetchone()
    got = [outcome(owner, "loader", sql) for sql in CALLS if not CONTROL]
    got += [fast_path(owner, False, [b"cleave.epoch_1", b"9"])[0], fast_path(owner, True, [struct.pack("!I", oid), struct.pack("!q", 9)])[0]]
    after = answer(connect(owner), "SELECT last_value FROM cleave.epoch_1")
    own = outcome(owner, "loader", "SELECT setval('t_k_seq', setval('t_k_seq', 6) + 1)"), answer(connect(router), "INSERT INTO t DEFAULT VALUES RETURNING k")
    verdict(set(map(str, got)) <= {"ERROR 42501", "ERROR 0A000"} and after == [(before,)] and own == ([(7,)], [(8,)]),
            f"expected refusals, epoch {before} and the ids 7 and 8, got {got}, {after} and {own}")
