#!/usr/bin/python3
"""`cleave check` never runs the function in an ordinary role's index with more rights than that role has.

The function only writes a line to the log of the server. The control has an index with no function.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import re
import time

from roles import PASSWORD, adopted, everywhere, outcome
from rig import CONTROL, verdict

GRANTS = "GRANT CREATE ON DATABASE app TO cleave; GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave"

with adopted(f"""
    CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}';
    GRANT CREATE ON SCHEMA public TO ann;
    CREATE TABLE private (note text);
    INSERT INTO private VALUES ('marker');
    SET ROLE ann;
    CREATE FUNCTION step() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN
        IF has_table_privilege('public.private', 'SELECT') AND current_user <> 'app' THEN
            RAISE LOG 'step() ran as % and read %', current_user, (SELECT note FROM public.private);
        END IF;
        RETURN 1;
    END $$;
    CREATE TABLE events AS SELECT i AS id, i % 10 AS kind FROM generate_series(1, 300000) i;
    CREATE INDEX ON events ((id + {"1" if CONTROL else "step()"}));
    CREATE TABLE kinds AS SELECT generate_series(0, 9) AS kind;
    RESET ROLE""", powers=GRANTS) as c:
    assert outcome(c.router, "ann", "SELECT note FROM private") == "ERROR 42501"
    c("group", "create", "events", "--owner", "ann", "--tables", "events")
    assert outcome(c.router, "ann", "SELECT count(*) FROM events JOIN kinds USING (kind) WHERE id = 1") == [(1,)]
    deadline = time.monotonic() + 60
    while "JOIN kinds" not in c("check", "events", "--to", "s1", "--all", check=False).stdout:
        assert time.monotonic() < deadline, "the join was never recorded"
        time.sleep(2)
    everywhere([c.direct], "ALTER ROLE cleave SUPERUSER")
    c("check", "events", "--to", "s1", check=False)
    got = sorted(set(re.findall(r"LOG: +(step\(\) ran as .*)", (c.data() / "log").read_text())))
    verdict(not got, f"expected the function to have no more rights than its owner, got {got}")
