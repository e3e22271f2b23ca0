#!/usr/bin/python3
"""A router that starts while a store is down knows that the database is split. It confirms no unique index, setval or REVOKE
that has reached only the first store. In the control the router has run since before the outage."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    admin = connect(dsns[0])
    admin.execute("""CREATE TABLE users (id serial PRIMARY KEY, email text); INSERT INTO users (email) VALUES ('a');
        CREATE ROLE readers; CREATE ROLE clerk IN ROLE readers; GRANT SELECT ON users TO readers""")
    c.split("g", "users", "s1")
    admin.close()

    c("dev", "stop", "s1-1", "--dir", c.dir)
    if not CONTROL:  # in the control the router has run since before the outage
        c("dev", "stop", "router-2", "--dir", c.dir)
        c.start("router-2")
    client = connect(dsns[1])
    client.execute("SET statement_timeout = '3s'")
    indexed = answer(client, "CREATE UNIQUE INDEX CONCURRENTLY ON users (email)") == "CREATE INDEX"
    was_set = answer(client, "SELECT setval(pg_get_serial_sequence(name, 'id'), 1000) FROM (VALUES ('users')) t (name)") == [(1000,)]
    revoked = answer(client, "DO $$ BEGIN EXECUTE format('REVOKE readers FROM %I', 'clerk'); END $$") == "DO"
    c.start("s1-1")

    admin = connect(dsns[0])
    while answer(admin, "SELECT count(*) FROM users") != [(1,)]:
        time.sleep(0.2)
    wrong = []
    if was_set and (got := answer(admin, "INSERT INTO users (email) VALUES ('b') RETURNING id")) != [(1001,)]:
        wrong.append(f"after a confirmed setval to 1000 the next id is {got}")
    if indexed and answer(admin, "INSERT INTO users (email) VALUES ('a')") != "ERROR 23505":
        wrong.append("a confirmed unique index lets a duplicate in")
    admin.execute("SET ROLE clerk")
    if revoked and answer(admin, "SELECT count(*) FROM users") != "ERROR 42501":
        wrong.append("after a confirmed REVOKE the role still reads the table")
    verdict(not wrong, "; ".join(wrong) or "what was confirmed holds")
