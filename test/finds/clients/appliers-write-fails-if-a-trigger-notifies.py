#!/usr/bin/python3
# Expected to fail.
"""A session with a replication origin inserts into a moved table whose trigger notifies. It uses no other table, and gets "cannot PREPARE a transaction that has
executed LISTEN, UNLISTEN, or NOTIFY" each time. No page lists that refusal. There is no fault. Breaks Q6's list of refusals.
Cause: carryOrigin in internal/router/exec/outside.go has the first store decide, so the store that has notified must prepare. CONTROL=1 sets up no origin."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE prices (id int PRIMARY KEY); SELECT pg_replication_origin_create('upstream');
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('prices', ''); RETURN NEW; END $$;
CREATE TRIGGER tell AFTER INSERT ON prices FOR EACH ROW EXECUTE FUNCTION tell()"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute(SCHEMA)
    c.split("g", "prices", "s1")
    if not CONTROL:
        app.execute("SELECT pg_replication_origin_session_setup('upstream')")
    got = answer(app, "INSERT INTO prices VALUES (1)")
    verdict(got == "INSERT 0 1", f"expected INSERT 0 1, got {got}")
