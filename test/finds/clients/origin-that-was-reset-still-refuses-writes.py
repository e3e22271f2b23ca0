#!/usr/bin/python3
"""A pooled session applies some changes under a replication origin, and calls pg_replication_origin_session_reset. Its later, ordinary writes of a moved table
that is published still get 0A000, as does a procedure that commits there, although it has no origin. There is no fault. Breaks Q6's list of refusals.
Cause: PinFor in internal/router/state/pin.go sets pins.origin, and only DISCARD ALL clears it. CONTROL=1 never sets the origin up."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE prices (id int PRIMARY KEY); SELECT pg_replication_origin_create('upstream');
CREATE PROCEDURE fill() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO prices VALUES (9); COMMIT; END $$"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute(SCHEMA)
    c.split("g", "prices", "s1")
    connect(c.primary("s1")["dsn"]).execute("CREATE PUBLICATION prices FOR TABLE prices")
    if not CONTROL:
        app.execute("SELECT pg_replication_origin_session_setup('upstream')")
        app.execute("SELECT pg_replication_origin_session_reset()")
    got = [answer(app, sql) for sql in ("SELECT pg_replication_origin_session_is_setup()", "INSERT INTO prices VALUES (1)", "CALL fill()")]
    expected = [[(False,)], "INSERT 0 1", "CALL"]
    verdict(got == expected, f"expected {expected}, got {got}")
