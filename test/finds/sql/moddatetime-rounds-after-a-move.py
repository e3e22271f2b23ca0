#!/usr/bin/python3
# Expected to fail.
"""Outside the first store, moddatetime rounds to its column's precision, which the extension does not."""
from pair import pair

with pair("""CREATE EXTENSION moddatetime; CREATE TABLE a_t (id int PRIMARY KEY, updated timestamptz(0)); INSERT INTO a_t VALUES (1);
    CREATE TRIGGER stamp BEFORE UPDATE ON a_t FOR EACH ROW EXECUTE FUNCTION moddatetime(updated)""", s2="") as p:
    p.compare("UPDATE a_t SET id = 1 RETURNING updated = now()")
    p.finish()
