#!/usr/bin/python3
"""A trigger executes a statement that it keeps in a table of rules. A failover interrupts a lone insert into its table, which a router runs again unseen.
But once the database has pg_stat_statements, which the trigger never uses, the client gets 40001, and is told to find out whether
pg_stat_statements_reset has had its effect. Breaks T6 and E10.
Cause: findOutsiders in internal/sql/analyze/outside.go takes any volatile C function that is not listed for a means to act outside the transaction,
and the list lacks that one. CONTROL=1 leaves the extension out."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE notes (n int); CREATE TABLE notes_log (n int UNIQUE);
CREATE TABLE rules (command text); INSERT INTO rules VALUES ('INSERT INTO notes_log VALUES ($1)');
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    sql text := (SELECT command FROM rules);
BEGIN EXECUTE sql USING NEW.n; RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION audit()"""

with cluster("shared", routers=1) as c, ThreadPoolExecutor() as pool:
    app, primary = connect(c.routers()[0]), c.primary("shared")
    app.execute(SCHEMA + ("" if CONTROL else "; CREATE EXTENSION pg_stat_statements"))
    holder = connect(primary["dsn"])
    holder.execute("BEGIN; INSERT INTO notes_log VALUES (1)")
    work = pool.submit(answer, app, "INSERT INTO notes VALUES (1)")
    assert until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'").rowcount)
    c.kill(primary["name"])
    verdict(work.result() == "INSERT 0 1", f"expected INSERT 0 1, got {work.result()}")
