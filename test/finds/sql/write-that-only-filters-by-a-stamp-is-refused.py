#!/usr/bin/python3
"""A write across stores is refused if it only tests a column that moddatetime stamps and that has a precision, as a job does that clears the lines of
stale baskets. No such time would leave the first store.
CONTROL=1 gives the column no precision."""
from pair import pair
from rig import CONTROL

with pair(f"""CREATE EXTENSION moddatetime; CREATE TABLE baskets (id int PRIMARY KEY, updated_at timestamptz{'' if CONTROL else '(3)'});
    CREATE TRIGGER stamp BEFORE UPDATE ON baskets FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
    CREATE TABLE a_lines (basket int, n int); INSERT INTO baskets VALUES (1, '2020-01-01'), (2, now()); INSERT INTO a_lines VALUES (1, 1), (2, 1)""", s2="") as p:
    p.compare("UPDATE a_lines SET n = 0 FROM baskets b WHERE b.id = basket AND updated_at < '2021-01-01'", may_refuse=False)
    p.compare("DELETE FROM a_lines WHERE basket IN (SELECT id FROM baskets WHERE updated_at < now() - interval '1 day')", may_refuse=False)
    p.compare("INSERT INTO a_lines SELECT id, 1 FROM baskets ORDER BY updated_at DESC LIMIT 1", may_refuse=False)
    p.finish()
