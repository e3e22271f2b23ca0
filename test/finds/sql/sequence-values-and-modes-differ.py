#!/usr/bin/python3
"""currval, lastval, a transaction's modes and TRUNCATE's notices are those of one PostgreSQL (T1).

The control has only the cases that never differed.
"""
from typing import Any

from pair import pair
from rig import CONTROL, answer, connect

SCHEMA = """CREATE TABLE a_t (id serial PRIMARY KEY); CREATE TABLE t (id serial PRIMARY KEY, a int REFERENCES a_t);
INSERT INTO a_t SELECT generate_series(1, 7); INSERT INTO t SELECT generate_series(1, 5); ALTER SEQUENCE t_id_seq RESTART 100"""
MODES = "SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only') FROM a_t LIMIT 1"
FAIL, DRAW, STRICT = "SELECT 1 / 0", "SELECT nextval('t_id_seq')", "ISOLATION LEVEL REPEATABLE READ, READ ONLY"
CASES = [
    ["SELECT currval('a_t_id_seq')", "SELECT lastval()", DRAW, "SELECT currval('a_t_id_seq')", "SELECT currval('t_id_seq'), currval('a_t_id_seq')"],
    [f"BEGIN {STRICT}", "SAVEPOINT s", FAIL, "ROLLBACK AND CHAIN", MODES],
    [f"BEGIN {STRICT}", "COMMIT AND CHAIN", FAIL, "ROLLBACK AND CHAIN", MODES],
    ["BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "COMMIT AND CHAIN", MODES],
    ["BEGIN", "TABLE t", "SELECT '10:00 today'::timestamp - current_date FROM a_t"],
] + ([] if CONTROL else [
    ["SELECT CASE WHEN false THEN currval('a_t_id_seq') END, coalesce(1, lastval())", "SELECT currval('t_id_seq') FROM t WHERE id < 0"],
    ["BEGIN", DRAW, "ALTER TABLE a_t ADD n serial", "SELECT lastval(), currval('a_t_n_seq'), currval('t_id_seq')"],
    [DRAW, "ALTER TABLE t ADD n int GENERATED ALWAYS AS IDENTITY", "SELECT lastval(), currval('t_n_seq'), currval('t_id_seq')"],
    [DRAW, "ALTER TABLE a_t ADD m int DEFAULT nextval('a_t_id_seq')", "SELECT lastval(), currval('a_t_id_seq')"],
    [DRAW, "ALTER TABLE a_t ALTER m TYPE int USING nextval('a_t_id_seq')", "SELECT lastval()"],
    [DRAW, "ALTER TABLE a_t ADD o int DEFAULT abs(1)", "SELECT lastval()"],
    [f"BEGIN {STRICT}", FAIL, FAIL, "ROLLBACK AND CHAIN", MODES],
    ["BEGIN", f"SET TRANSACTION {STRICT}", "COMMIT AND CHAIN", FAIL, "COMMIT AND CHAIN", MODES],
    ["BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", "ROLLBACK AND CHAIN", MODES],
    ["BEGIN", "SAVEPOINT s", "SET TRANSACTION DEFERRABLE", "ROLLBACK TO s", MODES],
    [f"BEGIN {STRICT}", "SAVEPOINT s", "SET TRANSACTION READ WRITE", "ROLLBACK TO s", MODES],
    ["BEGIN", "TRUNCATE a_t CASCADE"],
])


def play(dsn: str, statements: list[str]) -> list[Any]:
    told: list[Any] = []
    with connect(dsn) as conn:
        conn.add_notice_handler(lambda notice: told.append(notice.message_primary))
        for sql in statements:
            told.append(answer(conn, sql))
        conn.rollback()
    return told


with pair(SCHEMA, s2="") as p:
    for case in CASES:
        p.judge("; ".join(case), *(play(dsn, case) for dsn in reversed(p.dsns)))
    p.finish()
