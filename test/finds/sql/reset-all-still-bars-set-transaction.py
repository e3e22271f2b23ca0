#!/usr/bin/python3
# Expected to fail.
"""BEGIN; RESET ALL; SET TRANSACTION ISOLATION LEVEL still gets a false 25001, as does RESET search_path after the option -c search_path=a,b.

Promise: T1. The fix e8474eae covers neither; 04ecc954 has it too.
Cause: asSet falls back to SELECT set_config for a list that is empty or has no space after its comma. CONTROL=1 resets work_mem.
"""
from pair import pair
from rig import CONTROL, answer, connect

with pair("CREATE TABLE a_t (id int PRIMARY KEY)", s2="") as p:
    for name, options in (("ALL", ""), ("search_path", "-c search_path=app,public")):
        sql = f"BEGIN; RESET {'work_mem' if CONTROL else name}; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
        got, expected = (answer(connect(dsn, options=options), sql) for dsn in p.dsns)
        p.judge(sql, expected, got)
    p.finish()
