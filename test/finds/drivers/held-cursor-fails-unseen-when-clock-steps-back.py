#!/usr/bin/python3
"""If the query of a cursor WITH HOLD fails at COMMIT, the client gets that error and nothing is applied, although the store's clock
was set back in the transaction. It needs libfaketime. CONTROL=1 leaves the clock alone.
"""
import glob
import os
import pathlib
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with tempfile.NamedTemporaryFile("w") as clock:
    os.chmod(clock.name, 0o644)
    pathlib.Path(clock.name).write_text("+0\n")
    os.environ.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0], FAKETIME_TIMESTAMP_FILE=clock.name, FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db = connect(c.routers()[0])
        db.execute("CREATE TABLE items (k int PRIMARY KEY, quantity int); CREATE TABLE exports (note text); INSERT INTO items VALUES (1, 5), (2, 0)")
        c.split("g", "exports", "s1")
        db.execute("BEGIN; SELECT count(*) FROM items; INSERT INTO exports VALUES ('exported')")
        if not CONTROL:
            with open(clock.name, "r+") as file:
                file.write("-9\n")
        time.sleep(2.5)
        db.execute("DECLARE h CURSOR WITH HOLD FOR SELECT 100 / quantity FROM items ORDER BY k")
        got = [answer(db, sql) for sql in ("COMMIT", "TABLE exports", "FETCH ALL h")]
        verdict(got[:2] == ["ERROR 22012", []], f"PostgreSQL fails the COMMIT with 22012 and keeps no row; here COMMIT, the rows and FETCH gave {got}")
