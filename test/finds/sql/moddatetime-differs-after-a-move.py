#!/usr/bin/python3
"""Outside the first store, moddatetime must fail where the extension does, as after a rename.
Promise: T1. CONTROL=1 leaves the table in the first store.
"""
from pair import pair
from rig import CONTROL

T = "t" if CONTROL else "a_t"
with pair(f"""CREATE EXTENSION moddatetime; CREATE TABLE a_other (id int PRIMARY KEY);
CREATE TABLE {T} (id int PRIMARY KEY, gone int, updated timestamptz, "A b" varchar(3) DEFAULT 'x', twice int GENERATED ALWAYS AS (2 * id) STORED);
ALTER TABLE {T} DROP gone; INSERT INTO {T} VALUES (1);
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON {T} FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)""", s2="") as p:
    p.compare(f"INSERT INTO {T} VALUES (2)", may_refuse=False)
    for change in "ADD j json DEFAULT '{ }'", "ALTER updated TYPE timestamp", "ALTER updated TYPE date", "RENAME updated TO at":
        p.both(f"ALTER TABLE {T} {change}")
        p.compare(f"""UPDATE {T} SET id = id + 1 RETURNING id, "A b", twice, j::text, {'at' if 'RENAME' in change else 'updated'} = now()""", may_refuse=False)
    p.finish()
