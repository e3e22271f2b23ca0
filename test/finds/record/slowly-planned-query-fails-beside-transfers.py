#!/usr/bin/python3
# Judges time.
"""A READ COMMITTED query of one table, whose planning takes 0.5 s, waits over 10 s and gets 40001 beside steady cross-store commits. No fault.

Breaks C1 and P5. `bindInOrder` has the whole Bind, and so the planning, run inside a cut, which
lasts 450 ms at most. So no try counts, each holds all cross-store commits for its whole limit, and `InOrder` ends with `errNoOrder`.
The planner calls a STABLE function to estimate a condition, as here. Many partitions or joins take as long. CONTROL=1 has the load write one store.
"""
from transfers import TRANSFER, bank, steady, timed
from rig import CONTROL, connect, verdict

CUTOFF = "CREATE FUNCTION cutoff() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN 995; END $$"

with bank(CUTOFF) as c:
    first, second = c.routers()
    reader = connect(first, prepare_threshold=None)
    reader.execute("SET enable_seqscan = off")  # or it is called for each row
    with steady(second, TRANSFER.replace(" here", " there") if CONTROL else TRANSFER):
        got = [timed(reader, "SELECT count(*) FROM there WHERE id > cutoff()") for _ in range(3)]
    verdict(all(rows == [(5,)] and seconds < 3.5 for seconds, rows in got), f"a query of 1 s: {got}")
