#!/usr/bin/python3
# Expected to fail.
"""`cleave check` passes a report that gets 54000 after the flip, if it has EXTRACT(... FROM ...) anywhere. With date_part it is blocked.
Breaks the rule that `check` finds what cannot be kept before a move.

The recorded statement has its constants turned into parameters, the field of EXTRACT too. The planner is then asked about
`extract($1 FROM ...)`, which is a syntax error, and a statement with no estimate is "kept at this cost" (move/check).
"""
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

YEAR = "date_part('year', a.at)" if CONTROL else "extract(year FROM a.at)"
REPORT = f"SELECT {YEAR}, count(*) FROM letters a JOIN replies b ON b.id = a.id AND b.body = a.body GROUP BY 1"

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    for table in ("letters", "replies"):
        conn.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, at date, body text);
            INSERT INTO {table} SELECT i, '2020-01-01', repeat(md5(i::text), 150) FROM generate_series(1, 40000) i; ANALYZE {table}""")
    before = [answer(conn, REPORT) for _ in range(6)][-1]
    c("group", "create", "replies", "--owner", "replies", "--tables", "replies")
    c("move", "replies", "--to", "s1")
    time.sleep(6)
    checked = c("check", "replies", "--to", "s1", "--json", check=False)
    said = [f"{f['verdict']}: {f['detail']}" for f in json.loads(checked.stdout)["findings"] if f["kind"] == "statement"]
    if checked.returncode or c("flip", "replies", check=False).returncode:
        verdict(True, f"the flip is blocked: {said}")
    after = answer(conn, REPORT)
    verdict(after == before, f"expected {before} or a blocked flip, got {after} after check said {said}")
