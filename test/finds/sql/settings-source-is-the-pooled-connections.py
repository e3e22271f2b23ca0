#!/usr/bin/python3
"""pg_settings.source misses a set_config that leaves a value as it was, and under * in a view it describes the pooled connection. Breaks T1."""
from pair import pair
from rig import answer, connect

with pair("CREATE TABLE a_order (id int); CREATE VIEW memory AS SELECT * FROM pg_settings WHERE name = 'work_mem'", s2="") as p:
    p.both("SELECT set_config('work_mem', current_setting('work_mem'), false)")
    p.compare("SELECT source FROM pg_settings WHERE name = 'work_mem'")
    got, expected = (answer(connect(dsn, options="-c work_mem=7MB"), "TABLE memory") for dsn in p.dsns)
    if got != "ERROR 0A000":
        p.judge("a view of pg_settings", expected, got)
    p.finish()
