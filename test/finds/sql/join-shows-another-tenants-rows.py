#!/usr/bin/python3
"""A join between stores shows a session another tenant's rows, past row security, if both policies call an IMMUTABLE tenant function.

No sale or fault is needed. Each session has one tenant for its whole life and prepares nothing, so one PostgreSQL is right. Breaks A1, E1 and T1.

Cause: for a plan that Folds, queueUnseen sends DISCARD PLANS only to the store that evaluates the statement. The fetch (across.exec) stays prepared on
the other store's pooled connection, and its generic plan has an earlier session's tenant folded into the policy. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    db = connect(router)
    db.execute("CREATE ROLE web; CREATE FUNCTION tenant() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.tenant')::int $$")
    for table in ("orders", "invoices"):
        db.execute(f"""CREATE TABLE {table} (tenant int, number int, PRIMARY KEY (tenant, number)); INSERT INTO {table} SELECT generate_series(0, 39), 1;
            ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING (tenant = tenant()); GRANT SELECT ON {table} TO web""")
    if not CONTROL:
        c.split("billing", "invoices", "s1")
    wrong = []
    for n in range(40):
        with connect(router, prepare_threshold=None) as conn:
            conn.execute(f"SET ROLE web; SET app.tenant = {n}")
            rows = conn.execute("SELECT o.tenant, i.tenant FROM orders o JOIN invoices i USING (number)").fetchall()
            if rows != [(n, n)]:
                wrong.append(f"tenant {n} saw {rows}")
    verdict(not wrong, f"{len(wrong)} of 40 sessions got wrong rows: {wrong[:3]}")
