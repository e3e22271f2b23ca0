#!/usr/bin/python3
"""After ALTER TABLE in its transaction, a join of two later stores describes a fetched column as of no table.

Promise: T1. Cause: across.origins in internal/router/exec/join_describe.go asked the first store only if the join used it. CONTROL=1 commits first.
"""
from pair import pair
from rig import CONTROL, answer


def origins(conn):
    result = conn.execute("SELECT a.n, a.z, b.n, b.z FROM a_t a JOIN b_t b USING (id)").pgresult
    return [(answer(conn, f"SELECT relname FROM pg_class WHERE oid = {result.ftable(i)}"), result.ftablecol(i)) for i in range(result.nfields)]


with pair("".join(f"CREATE TABLE {t} (gone int, id int PRIMARY KEY, n int); ALTER TABLE {t} DROP gone;" for t in ("a_t", "b_t"))) as p:
    for sql in ["BEGIN", "ALTER TABLE a_t ADD z int", "ALTER TABLE b_t ADD z int"] + ["COMMIT"] * CONTROL:
        p.both(sql)
    p.judge("origins", origins(p.theirs), origins(p.ours))
    p.finish()
