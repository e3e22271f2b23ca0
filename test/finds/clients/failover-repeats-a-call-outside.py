#!/usr/bin/python3
"""A failover interrupts two lone inserts. The trigger of one has called another server by dblink, which happens once, or else its client gets an error.
The other's trigger has ordinary dynamic SQL, and its client notices nothing. CONTROL=1 leaves the fault out."""
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE EXTENSION dblink; CREATE TABLE orders (n int); CREATE TABLE notes (n int); CREATE TABLE notes_log (n int UNIQUE);
CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM dblink_exec('{}', 'INSERT INTO charges DEFAULT VALUES'); INSERT INTO notes_log VALUES (NEW.n); RETURN NEW; END $$;
CREATE TRIGGER charge AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION charge();
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN EXECUTE format('INSERT INTO %I VALUES ($1)', TG_TABLE_NAME || '_log') USING NEW.n; RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION audit()"""

with cluster("shared", routers=1) as c, plain() as bank, ThreadPoolExecutor() as pool:
    dsn, primary = c.routers()[0], c.primary("shared")
    connect(bank).execute("CREATE TABLE charges ()")
    connect(dsn).execute(SCHEMA.format(bank))
    holder = connect(primary["dsn"])
    holder.execute("BEGIN; INSERT INTO notes_log VALUES (1), (2)")
    work = [pool.submit(answer, connect(dsn), sql) for sql in ("INSERT INTO orders VALUES (1)", "INSERT INTO notes VALUES (2)")]
    assert until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'").rowcount == 2)
    holder.execute("ROLLBACK") if CONTROL else c.kill(primary["name"])
    got = [job.result() for job in work], answer(connect(bank), "SELECT count(*) FROM charges")
    expected = ["INSERT 0 1" if CONTROL else "ERROR 40001", "INSERT 0 1"], [(1,)]
    verdict(got == expected, f"expected {expected}, got {got}")
