#!/usr/bin/python3
"""A table that a function creates in a new store, with DEFAULT now(), has that default in the first store too, and a later backup restores.

Control: the function is called before the move.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as fresh:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE tenants (name text PRIMARY KEY);
        CREATE FUNCTION add_tenant(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO tenants VALUES (name);
            CREATE TABLE IF NOT EXISTS tenant_log (entry text, at timestamptz DEFAULT now());
        END $$""")
    if CONTROL:
        conn.execute("SELECT add_tenant('acme')")
    c.split("g", "tenants", "s1")
    if not CONTROL:
        conn.execute("SELECT add_tenant('acme')")
    default = answer(conn, "SELECT column_default FROM information_schema.columns WHERE table_name = 'tenant_log' AND column_name = 'at'")
    c("backup", c.dir / "backup.sql")
    restored = restore(fresh, c.dir / "backup.sql")
    got = answer(connect(fresh), "TABLE tenants")
    verdict(got == [("acme",)] and restored.returncode == 0 and default == [("now()",)],
            f"the default is {default}; the restore exited {restored.returncode} ({restored.stderr.partition(chr(10))[0]}), and tenants has {got}")
