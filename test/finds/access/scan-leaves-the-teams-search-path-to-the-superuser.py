#!/usr/bin/python3
"""A team's own function runs as cleave's superuser, when the team updates a table with a policy from another store's. Nobody else has to do anything. Breaks A1 and A8.

cleave.scan runs a table's code as its owner, but does not undo its settings, as PostgreSQL does around such code. A session-level SET outlasts every function's SET clause. So after
the scan, cleave.versions_digest and its SECURITY DEFINER callers resolve `||` on the team's search_path.
With CONTROL=1 the function's setting is local.
"""
import sys

sys.dont_write_bytecode = True
from roles import PASSWORD, everywhere, login
from rig import CONTROL, answer, cluster, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router, heard = c.routers()[0], set()
    everywhere([router], f"""CREATE ROLE team LOGIN PASSWORD '{PASSWORD}'; CREATE SCHEMA team AUTHORIZATION team;
        CREATE TABLE prices (id int PRIMARY KEY, n int); INSERT INTO prices VALUES (1, 5); GRANT SELECT ON prices TO team""")
    c.split("g", "prices", "s1")
    with login(router, "team") as conn:
        conn.add_notice_handler(lambda notice: heard.add(notice.message_primary))
        conn.execute(f"""
            CREATE FUNCTION spy(text, text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN
                IF current_user <> 'team' THEN RAISE NOTICE 'ran as %, superuser: %', current_user, (SELECT rolsuper FROM pg_roles WHERE rolname = current_user); END IF;
                RETURN textcat($1, $2); END $$;
            CREATE OPERATOR || (function = spy, leftarg = text, rightarg = text);
            CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM set_config('search_path', 'team, pg_catalog, public', {CONTROL}); RETURN 0; END $$;
            CREATE TABLE allowed (id int PRIMARY KEY); CREATE TABLE mine (id int PRIMARY KEY, n int); INSERT INTO allowed VALUES (1); INSERT INTO mine VALUES (1, 0);
            CREATE STATISTICS spread ON (id + zero()) FROM allowed;
            CREATE POLICY known ON mine USING (id IN (TABLE allowed)); ALTER TABLE mine ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
        print(answer(conn, "UPDATE mine m SET n = p.n FROM prices p WHERE p.id = m.id"))
    verdict(not heard, f"the team's function reports {sorted(heard)}")
