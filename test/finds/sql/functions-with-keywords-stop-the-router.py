#!/usr/bin/python3
# Judges time.
"""A schema has 200 PL/pgSQL functions of 300 lines, each with CURRENT_DATE five times. Nothing has moved. While the router reads that schema, statements on
an unrelated table and logins fail with "the router has not yet read the schema". Breaks B3.
CONTROL=1 writes now()::date.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

TODAY = "now()::date" if CONTROL else "CURRENT_DATE"
STEP = """
    -- Look at the next rule, and note which one has applied.
    IF kind = 'standard' AND state IN ('open', 'held') THEN
        note := note || 'rule applied' || ', ';  -- for the log
        total := total + amount * 2;
    END IF;
"""
BODY = (STEP * 10 + f"    IF due < {TODAY} THEN total := total + 1; END IF;\n") * 5  # 305 lines

with cluster("shared", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE t (k serial PRIMARY KEY)")
    db.execute("".join(f"""CREATE FUNCTION rule{i}(kind text, state text, amount int, due date) RETURNS int LANGUAGE plpgsql AS
        $$DECLARE total int := 0; note text := ''; BEGIN {BODY} RETURN total; END$$;""" for i in range(200)))
    start = time.monotonic()
    got = answer(db, "INSERT INTO t DEFAULT VALUES")
    verdict(got == "INSERT 0 1", f"the next insert gave {got} after {time.monotonic() - start:.1f} s")
