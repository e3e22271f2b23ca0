#!/usr/bin/python3
"""A flip that has backed off cancels the waiters of a row, to run them again. One whose trigger has raised a notice cannot be, and gets 40001, with no --evict and no fault.
With ROWS=1 the same befalls a locking read that has sent many rows. Breaks P5 (a flip fails nobody).
Cause: GivingWay in internal/router/txn/giveway.go cancels without asking what Try in internal/router/exec/run.go asks afterwards, Out.Unsent."""
import pathlib
import sys
import os

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from queue_kit import flip_beside_queue
from rig import CONTROL, verdict

if "ROWS" in os.environ:
    told, _ = flip_beside_queue(f"INSERT INTO counters SELECT -i, repeat('y', 2000), 0 FROM generate_series(1, {1 if CONTROL else 100}) i",
                                "SELECT 0, name FROM counters WHERE id < 0 UNION ALL SELECT * FROM (SELECT 0, name FROM counters WHERE name = 'visits' FOR UPDATE) l")
else:
    told, _ = flip_beside_queue(f"""CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE {'DEBUG' if CONTROL else 'NOTICE'} 'counting'; RETURN NULL; END $$;
        CREATE TRIGGER say BEFORE UPDATE ON counters EXECUTE FUNCTION say()""", "UPDATE counters SET n = n + 1 WHERE name = 'visits'")
verdict(all(tag == "COMMIT" for _, tag in told), str(told))
