#!/usr/bin/python3
"""CREATE INDEX CONCURRENTLY, VACUUM and a procedure that commits work if Flush or Close comes between their Execute and Sync.

libpq does that in pipeline mode. CONTROL=1 sends Sync at once.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from compare import differs
from rig import CONTROL, cluster, plain, verdict
from wire import FLUSH, SYNC, Client, close, run

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for name, between in (("flush", FLUSH), ("close", close("P"))):
        end = (b"" if CONTROL else between) + SYNC
        wrong |= differs(name, dsn, reference, [
            f"CREATE TABLE t_{name} (k int)",
            f"CREATE PROCEDURE p_{name}() LANGUAGE plpgsql AS 'BEGIN INSERT INTO t_{name} VALUES (1); COMMIT; END'",
            run(f"CREATE INDEX CONCURRENTLY ON t_{name} (k)") + end, run(f"VACUUM t_{name}") + end, run(f"CALL p_{name}()") + end,
        ])
    for then, ending in ((b"", ["Z I"]), (run("SELECT 1 / 0"), ["ERROR 08007", "Z I"])):  # the client waits for the result before it goes on
        client = Client(dsn)
        got = client.ask(run("CALL p_flush()") + FLUSH, "C,ERROR")[-1:] + client.ask(then + SYNC)[-len(ending):]
        print("waiting:", got)
        wrong |= got != ["C CALL", *ending]
    verdict(not wrong, "expected each to succeed")
