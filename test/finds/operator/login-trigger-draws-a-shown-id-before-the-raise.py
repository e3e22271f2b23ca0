#!/usr/bin/python3
# Expected to fail.
# Needs the newer PostgreSQL.
"""A login trigger, made on a direct connection, writes to the audit table that the application writes too. An open transaction is shown ids of that table, and the
store's only node crashes. The logins of cleave's own processes, and the node's login that comes to raise the sequence to its bound, fire the trigger before the
raise, and their rows get those ids again. CONTROL=1 gives the trigger a table of its own.

Breaks T15. Cause: node/postgres/bounds.go. raiser.shutOut still admits cleave's user, whose logins leave event_triggers on, and raiser.raise itself logs in after
the promotion whenever the server has just started.
"""
import signal

from archivekit import say, stop, until, whole
from rig import CONTROL, cluster, connect, having_title, send, verdict

DRAW = "INSERT INTO audit (what) SELECT 'order' FROM generate_series(1, %s) RETURNING id"

with cluster(nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE audit (id bigserial PRIMARY KEY, what text); CREATE TABLE logins (what text); CREATE TABLE other (id int)")
    c.split("g", "other", "s1")
    c("psql", "shared", "--", "-v", "ON_ERROR_STOP=1", "-c", f"""
        CREATE FUNCTION public.note_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
            IF current_setting('cleave.pooled', true) = 'on' OR pg_is_in_recovery() THEN RETURN; END IF;
            INSERT INTO public.{"logins" if CONTROL else "audit"} (what) VALUES ('login of ' || current_setting('application_name'));
        END $$;
        CREATE EVENT TRIGGER note_login ON login EXECUTE FUNCTION public.note_login()""")
    for _ in range(4):  # a renewal of a lease can flush the draws in the last moment
        app, pids = until(lambda: connect(dsn)), c.pids("shared-1")
        for _ in range(3):
            with app.transaction():
                app.execute(DRAW, [1000]), app.execute(DRAW, [1000])
        send(having_title(pids, "walwriter"), signal.SIGSTOP)
        app.execute("BEGIN")
        shown = [id for id, in app.execute(DRAW, [100])]
        send(pids, signal.SIGKILL)
        stop(c, "shared-1")
        c.start("shared-1")
        whole(c)
        again = until(lambda: [connect(dsn).execute("SELECT id, what FROM audit WHERE id = ANY (%s)", [shown]).fetchall()])[0]
        say("shown", shown[0], "to", shown[-1], "; given again:", again)
        if again:
            break
    verdict(not again, f"expected none of the shown ids {shown[0]}-{shown[-1]} to be given again, got {again}")
