#!/usr/bin/python3
"""An event trigger logs each REFRESH, which is the usual way to know when a materialized view was last refreshed. `cleave check` lets the group move.
Afterwards the trigger silently misses every REFRESH of a view that has moved with the group, and each REFRESH CONCURRENTLY of one over two stores.
Breaks T1, T2 and sql.md ("Event triggers fire in the first store").

Causes: a moved view's REFRESH runs only in its owner, where the application's event triggers are off. Runner.refill (router/ddl/refresh.go) runs a
concurrent refresh as DELETE and INSERT, with no REFRESH at all. CONTROL=1 leaves the move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("""CREATE TABLE orders (k int PRIMARY KEY); CREATE TABLE customer (k int PRIMARY KEY); CREATE TABLE refreshed (name text);
        CREATE MATERIALIZED VIEW moved AS SELECT count(*) FROM orders;
        CREATE MATERIALIZED VIEW across AS SELECT k FROM orders JOIN customer USING (k); CREATE UNIQUE INDEX ON across (k);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.refreshed SELECT object_identity FROM pg_event_trigger_ddl_commands(); END'""")
    db.execute("CREATE EVENT TRIGGER note ON ddl_command_end WHEN TAG IN ('REFRESH MATERIALIZED VIEW') EXECUTE FUNCTION note()")
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "orders")
        c("move", "g", "--to", "s1")
        if (flip := c("flip", "g", check=False)).returncode:
            verdict(all(f"miss refreshes of public.{view}" in flip.stderr for view in ("moved", "across")), " ".join(flip.stderr.split()))
    db.execute("REFRESH MATERIALIZED VIEW moved")
    db.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY across")
    got = answer(db, "TABLE refreshed ORDER BY 1")
    verdict(got == [("public.across",), ("public.moved",)], f"expected both refreshes in the log, got {got}")
