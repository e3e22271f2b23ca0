#!/usr/bin/python3
"""A function catches query_canceled, to report a timeout. A flip that has backed off cancels it while it waits for a row. It returns "timed out" and its transaction
commits without the write, though nobody set a timeout or sent a cancel. Breaks T1 and P5.
Cause: GivingWay in internal/router/txn/giveway.go takes a statement back only if it ends with 57014, and passes on any other outcome of its own cancel."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from queue_kit import flip_beside_queue
from rig import CONTROL, verdict

told, n = flip_beside_queue(f"""CREATE FUNCTION bump() RETURNS text LANGUAGE plpgsql AS $$ BEGIN UPDATE counters SET n = n + 1 WHERE name = 'visits'; RETURN 'done';
    EXCEPTION WHEN {'lock_not_available' if CONTROL else 'query_canceled'} THEN RETURN 'timed out'; END $$""", "SELECT bump()")
verdict(told == {("done", "COMMIT"): n}, f"the counter is {n} after {told}")
