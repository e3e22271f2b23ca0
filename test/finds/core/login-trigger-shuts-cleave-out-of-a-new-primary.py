#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""A login trigger refuses all but the application's role, in its database and in postgres. An open session's writes go on after a failover, which raises
a busy sequence. CONTROL=1 leaves the trigger out."""
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

GUARD = """CREATE FUNCTION public.guard() RETURNS event_trigger LANGUAGE plpgsql AS $$
    BEGIN IF session_user <> 'app' THEN RAISE 'only the application may log in'; END IF; END $$;
    CREATE EVENT TRIGGER guard ON login EXECUTE FUNCTION public.guard(); ALTER EVENT TRIGGER guard ENABLE ALWAYS"""

with cluster("shared,s1", routers=1) as c:
    app, primary = connect(c.routers()[0]), c.primary("shared")
    app.execute("CREATE TABLE orders (id bigserial); CREATE TABLE other (id int)")
    c.split("g", "other", "s1")
    pids, direct = c.pids(primary["name"]), connect(primary["dsn"])
    while not direct.execute("SELECT FROM cleave.bounds").rowcount:
        with app.transaction():
            for _ in range(2):
                app.execute("INSERT INTO orders SELECT FROM generate_series(1, 1000) RETURNING id")
    if not CONTROL:
        app.execute(GUARD)
        connect(primary["dsn"], dbname="postgres").execute(GUARD)
    send(pids, signal.SIGKILL)
    deadline = time.monotonic() + 60
    while (got := answer(app, "INSERT INTO orders DEFAULT VALUES")) != "INSERT 0 1" and time.monotonic() < deadline:
        time.sleep(0.2)
    verdict(got == "INSERT 0 1", f"expected a write to succeed after the primary's loss, got {got}")
