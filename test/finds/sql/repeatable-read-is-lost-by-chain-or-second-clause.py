#!/usr/bin/python3
"""A REPEATABLE READ transaction has one snapshot in all stores, however it came by that level (T1, P4).

The level comes from a default that has changed before AND CHAIN, or from the last of two clauses. The control says it plainly.
"""
from pair import pair
from rig import CONTROL, answer, connect

OPENINGS = [["BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT AND CHAIN"]] if CONTROL else [
    ["SET default_transaction_isolation = 'repeatable read'", "BEGIN", "RESET default_transaction_isolation", "COMMIT AND CHAIN"],
    ["BEGIN ISOLATION LEVEL READ COMMITTED, ISOLATION LEVEL REPEATABLE READ"],
]


def total(dsn: str, opening: list[str]) -> int:
    with connect(dsn) as reader, connect(dsn) as writer:
        for sql in opening:
            reader.execute(sql)
        first = answer(reader, "TABLE a_t")[0][0]
        writer.execute("UPDATE a_t SET n = n - 10; UPDATE t SET n = n + 10")
        return first + answer(reader, "TABLE t")[0][0]


with pair("CREATE TABLE a_t AS SELECT 100 AS n; CREATE TABLE t AS SELECT 0 AS n", s2="") as p:
    for opening in OPENINGS:
        p.judge(opening[-1], *(total(dsn, opening) for dsn in reversed(p.dsns)))
    for steps in (
        ["BEGIN", "SET default_transaction_isolation = 'serializable'", "SET default_transaction_read_only = on", "COMMIT AND CHAIN"],
        ["BEGIN", "RESET ALL", "COMMIT AND CHAIN", "COMMIT AND CHAIN"],
        ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "COMMIT AND CHAIN"],
        ["RESET ALL", "BEGIN", "SELECT set_config('transaction_read_only', 'on', false)", "COMMIT AND CHAIN"],
        ["BEGIN", "SAVEPOINT s", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"],
    ):
        for sql in [*steps, "SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only') FROM a_t", "ROLLBACK"]:
            p.compare(sql, may_refuse=False)
    p.finish()
