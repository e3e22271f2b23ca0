#!/usr/bin/python3
"""Materialized views read custom settings from postgresql.conf, from the server's command line and from their owners' roles. They must restore with the same rows.
One that goes by what only an application sets cannot, and must be named."""
from backup_kit import adopted, restore
from rig import PORT, answer, connect, plain, verdict

VIEWS = {
    "from_file": "current_setting('app.region', true)", "from_command": "current_setting('app.zone', true)",
    "computed": "current_setting('app' || '.hidden', true)", "from_role": "current_setting('app.tenant', true)", "from_login": "session_user",
}

with plain(settings="-c app.zone=eu --app.hidden=eu") as database, plain(PORT + 198) as server:
    admin = connect(database)
    with open(answer(admin, "SHOW config_file")[0][0], "a") as file:
        file.write("app.region = 'eu'\npg_stat_statements.max = 500\n")
    admin.execute("""SELECT pg_reload_conf(); CREATE ROLE eu LOGIN; ALTER ROLE eu SET app.tenant = 'us'; ALTER ROLE eu IN DATABASE app SET app.tenant = 'eu';
        GRANT CREATE ON SCHEMA public TO eu; CREATE TABLE sales (region text); INSERT INTO sales VALUES ('eu'), ('us'); GRANT SELECT ON sales TO eu""")
    while answer(admin, "SELECT current_setting('app.region', true)") != [("eu",)]:
        pass
    owner = connect(database.replace("app@", "eu@"))
    for view, value in VIEWS.items():
        owner.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT * FROM sales WHERE region = {value}")
    admin.execute("CREATE MATERIALIZED VIEW unset AS SELECT * FROM sales WHERE region = 'eu' AND current_setting('app.tenant', true) IS NULL AND session_user = 'app'")
    admin.execute("CREATE ROLE tokyo LOGIN; ALTER ROLE tokyo SET timezone = 'Asia/Tokyo'; GRANT CREATE ON SCHEMA public TO tokyo; GRANT SELECT ON sales TO tokyo")
    connect(database.replace("app@", "tokyo@")).execute("CREATE MATERIALIZED VIEW zoned AS SELECT * FROM sales WHERE region = coalesce(current_setting('app.tenant', true), 'eu')")
    admin.execute("SET app.own = 'eu'; CREATE MATERIALIZED VIEW applications AS SELECT * FROM sales WHERE region = current_setting('app.own', true)")
    with adopted(database) as c:
        c("backup", c.dir / "all.sql")
        dsn, done = restore(server, "restored", c.dir / "all.sql")
    got = {view: answer(connect(dsn), f"TABLE {view}") for view in [*VIEWS, "unset", "zoned"]}
    verdict(done.returncode == 0 and all(rows == [("eu",)] for rows in got.values()) and "public.applications" in done.stderr and done.stderr.count("WARNING") == 1,
            f"expected one row in each, and a warning of the last view, got {got} and {done.stderr!r}")
