#!/usr/bin/python3
"""Under a replication origin, a lone write of a moved table moves the origin, whichever store the session has used last. One that a publication there
would send with no origin is refused, and moves nothing. So is a procedure that commits there. CONTROL=1 leaves the tables where they are."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE wallets (id int PRIMARY KEY); CREATE TABLE prices (id int PRIMARY KEY) PARTITION BY HASH (id);
CREATE TABLE all_prices PARTITION OF prices FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE PROCEDURE fill() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO wallets VALUES (9); COMMIT; END $$; SELECT pg_replication_origin_create('upstream')"""

with cluster("shared,s1", nodes=1, routers=1) as c:
    app = connect(c.routers()[0])
    app.execute(SCHEMA)
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "wallets,prices")
        if "upstream" not in c("check", "g", "--to", "s1").stdout:
            verdict(False, "cleave check does not name the origin")
        c("move", "g", "--to", "s1")
        c("flip", "g")
        c("finish", "g", "--yes")
    connect(c.primary("shared" if CONTROL else "s1")["dsn"]).execute("CREATE PUBLICATION prices FOR TABLE prices")
    app.execute("TABLE wallets; SELECT pg_replication_origin_session_setup('upstream')")
    got = []
    for position, sql in enumerate(["INSERT INTO wallets VALUES (1)", "INSERT INTO prices VALUES (1)", "CALL fill()", "TABLE prices", "CREATE TABLE more ()"], 1):
        app.execute(f"BEGIN; TABLE wallets; SELECT pg_replication_origin_xact_setup('0/{position}', now()); COMMIT")
        got.append((answer(app, sql), app.execute("SELECT pg_replication_origin_progress('upstream', false)::text").fetchone()[0]))
    expected = [("INSERT 0 1", "0/1")] + ([("INSERT 0 1", "0/2"), ("CALL", "0/3"), ([(1,)], "0/3")] if CONTROL else [("ERROR 0A000", "0/1")] * 2 + [([], "0/1")]) + [("CREATE TABLE", "0/5")]
    verdict(got == expected, f"expected {expected}, got {got}")
