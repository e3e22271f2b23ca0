#!/usr/bin/python3
"""Two stores have a subscription each, and the later one has roles of its own. The restored database must have the subscriptions, disabled as pg_dump leaves
them, and the roles with their attributes, memberships and settings."""
import sys

sys.dont_write_bytecode = True
from backup_kit import restore
from rig import answer, cluster, connect, plain, verdict

ROLES = """SELECT rolname, rolcanlogin, rolconnlimit, rolpassword, ARRAY(SELECT roleid::regrole::text FROM pg_auth_members WHERE member = r.oid),
    (SELECT ARRAY(SELECT unnest(setconfig) ORDER BY 1) FROM pg_db_role_setting WHERE setrole = r.oid) FROM pg_authid r WHERE rolname IN ('team', 'lead') ORDER BY 1"""

with cluster(nodes=1, routers=1) as c, plain() as server:
    connect(c.routers()[0]).execute("CREATE TABLE b (id int PRIMARY KEY)")
    c.split("g", "b", "s1")
    for store in "shared", "s1":
        direct = connect(c.primary(store)["dsn"])
        direct.execute(f"CREATE SUBSCRIPTION of_{store} CONNECTION '{server}' PUBLICATION p WITH (connect = false, slot_name = NONE)")
    direct.execute("""CREATE ROLE team; CREATE ROLE lead LOGIN CONNECTION LIMIT 3 PASSWORD 'example' IN ROLE team;
        ALTER ROLE lead SET work_mem = '9MB'; ALTER ROLE lead SET app.tenant = 7""")
    print(c("backup", c.dir / "all.sql").stderr, end="")
    dsn, done = restore(server, "restored", c.dir / "all.sql")
    got = [done.returncode, answer(connect(dsn), "SELECT subname, subenabled FROM pg_subscription ORDER BY 1"), answer(connect(dsn), ROLES) == answer(direct, ROLES)]
    verdict(got == [0, [("of_s1", False), ("of_shared", False)], True], f"expected both subscriptions and the same roles, got {got}")
