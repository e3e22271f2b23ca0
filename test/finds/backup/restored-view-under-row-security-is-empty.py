#!/usr/bin/python3
"""A tenant's role owns a materialized view over a table with row security. The policy goes by a setting of that role (ALTER ROLE ... SET app.tenant), or by session_user.
`cleave backup` gives no warning, and its script restores with no error, but both views are empty. A script of pg_dump's stops with an error there.

Breaks P1 and docs/recovery.md. CONTROL=1 leaves row security off."""
from backup_kit import restore
from psycopg.conninfo import make_conninfo
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster(nodes=1, routers=1) as c, plain() as server:
    admin = connect(c.routers()[0])
    admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; ALTER ROLE ann SET app.tenant = 'ann'; GRANT CREATE ON SCHEMA public TO ann")
    for table, tenant in ("sales", "current_setting('app.tenant', true)"), ("refunds", "session_user"):
        admin.execute(f"""CREATE TABLE {table} (seller name, cents int); INSERT INTO {table} VALUES ('ann', 5), ('bob', 7); GRANT SELECT ON {table} TO ann;
            CREATE POLICY own ON {table} USING (seller = {tenant}); {'' if CONTROL else f'ALTER TABLE {table} ENABLE ROW LEVEL SECURITY'}""")
    ann = connect(make_conninfo(c.routers()[0], user="ann", password="pw"))
    ann.execute("CREATE MATERIALIZED VIEW my_sales AS TABLE sales; CREATE MATERIALIZED VIEW my_refunds AS TABLE refunds")
    c.split("g", "sales,refunds", "s1")
    script = c.dir.parent / "backup.sql"
    backup = c("backup", script, check=False)
    said = backup.stdout + backup.stderr
    if not backup.returncode:
        dsn, done = restore(server, "restored", script)
        said += done.stderr
    print(said)
    views = [view for view in ("my_sales", "my_refunds") if view not in said]  # one that is named has had a clear warning or error
    expected, got = ([answer(connect(at), f"TABLE {view} ORDER BY 1") for view in views] for at in ((c.routers()[0], dsn) if not backup.returncode else (c.routers()[0],) * 2))
    verdict(got == expected, f"expected {expected}, got {got}, and no word of them from the backup or the restore")
