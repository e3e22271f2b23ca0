#!/usr/bin/python3
"""A migration gives a pending deferred trigger a SET. The session outlives its commit, and has that setting."""
from pair import pair

CHECK = "CREATE OR REPLACE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {} RETURN NULL; END$$;"
TABLE = "CREATE TABLE @ (id int); CREATE CONSTRAINT TRIGGER late AFTER INSERT ON @ INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late();"

with pair(CHECK.format("") + TABLE.replace("@", "t") + TABLE.replace("@", "a_t"), s2="") as p:
    for table in "t", "a_t":
        p.both(CHECK.format(""))
        p.both(f"BEGIN; INSERT INTO {table} VALUES (1)")
        for other in p.connect():
            other.execute(CHECK.format(f"SET app.checked = '{table}'; SET work_mem = '{len(table)}MB';"))
        for sql in f"TABLE {table}", "COMMIT", "SHOW app.checked", "SHOW work_mem":  # a new lock makes the backend hear of the function
            if not p.compare(sql, may_refuse=False):
                p.finish()
    p.finish()
