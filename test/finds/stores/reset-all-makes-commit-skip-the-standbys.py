#!/usr/bin/python3
"""T6, T2: a client may set synchronous_commit, but whatever a read has shown survives a failover.

The client connects with options='-c synchronous_commit=off', and stored code runs RESET ALL. It does so in a procedure, and in a cursor WITH HOLD.
CONTROL=1 leaves the option out. ROLE=1 makes it the role's default.
"""
import os
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, verdict

SEEN = "SELECT 'procedure' FROM imported WHERE id = 7 UNION ALL SELECT 'held cursor' FROM orders"

with cluster("shared") as c:
    dsn = c.routers()[0]
    reader, options = connect(dsn), {} if CONTROL or "ROLE" in os.environ else {"options": "-c synchronous_commit=off"}
    reader.execute("""CREATE TABLE imported (id int); CREATE TABLE orders (id int);
        CREATE PROCEDURE import(id int) LANGUAGE plpgsql AS $$ BEGIN RESET ALL; INSERT INTO imported VALUES (id); COMMIT; END $$;
        CREATE FUNCTION report() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RESET ALL; RETURN 1; END $$""")
    if "ROLE" in os.environ:
        reader.execute("ALTER ROLE CURRENT_USER SET synchronous_commit = off")
        time.sleep(1)
    importer, buyer = connect(dsn, **options), connect(dsn, **options)
    with busy(dsn, "SELECT count(*) FROM imported"):
        importer.execute("CALL import(1)")
        buyer.execute("BEGIN; INSERT INTO orders VALUES (7); DECLARE c CURSOR WITH HOLD FOR SELECT report()")
        importer.execute("CALL import(2)")
        fault = Isolation(c, "shared")
        fault.cut()
        call, commit = Background(lambda: answer(importer, "CALL import(7)")), Background(lambda: answer(buyer, "COMMIT"))
        time.sleep(0.1)
        read = Background(lambda: answer(reader, SEEN))
        read.join(0.3)
        fault.lose()
        for work in (call, commit, read):
            work.join(30)
    final = answer(connect(dsn), SEEN)
    verdict(not isinstance(read.result, list) or set(read.result) <= set(final),
            f"another client read {read.result}, and after the failover there is {final}; the writers got {call.result} and {commit.result}")
