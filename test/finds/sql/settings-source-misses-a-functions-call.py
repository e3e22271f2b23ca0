#!/usr/bin/python3
"""pg_settings.source misses a set_config in a function that leaves a value as it was. Breaks T1."""
from pair import pair

with pair("CREATE TABLE a_order (id int)", s1="", s2="") as p:
    p.both("DO $$ BEGIN PERFORM set_config('work_mem', current_setting('work_mem'), false); END $$")
    p.compare("SELECT source FROM pg_settings WHERE name = 'work_mem'")
    p.finish()
