#!/usr/bin/python3
"""One role has a custom setting. Other roles' materialized views go by its absence, and are refreshed after that role's view: they read it, or their owner has a
custom setting too. They found the setting empty instead of unknown, and were restored with other rows.
Each must be right, or be left empty and named by an error, whose advice then fills it.

Cause: a session cannot forget a custom setting, and the script cannot open another, since it may have reset the password.
"""
from backup_kit import adopted, restore
from rig import PORT, answer, connect, plain, verdict

OF_TENANT = "SELECT tenant FROM sales WHERE tenant::text = coalesce(current_setting('app.tenant', true), '2') OR tenant = 3"
VIEWS = {
    "anns": ("ann", OF_TENANT), "with_other_setting": ("bob", OF_TENANT), "with_time_zone": ("dan", OF_TENANT), "over_anns": ("cid", f"{OF_TENANT} UNION ALL TABLE anns"),
    "in_tokyo": ("dan", "SELECT tenant, session_user::text AS login, '2020-01-01 00:00Z'::timestamptz::text AS at FROM anns"),
    "over_tokyo": ("cid", "SELECT *, '2020-01-01 00:00Z'::timestamptz::text AS here FROM in_tokyo"),
}

with plain() as database, plain(PORT + 198) as server:
    admin = connect(database)
    admin.execute("""CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN; CREATE ROLE cid LOGIN; CREATE ROLE dan LOGIN; GRANT CREATE ON SCHEMA public TO public;
        ALTER ROLE ann SET app.tenant = '1'; ALTER ROLE bob SET app.zone = 'eu'; ALTER ROLE dan SET timezone = 'Asia/Tokyo';
        CREATE TABLE sales AS SELECT generate_series(1, 3) tenant; GRANT SELECT ON sales TO public""")
    for view, (owner, query) in VIEWS.items():
        connect(database.replace("app@", f"{owner}@")).execute(f"CREATE MATERIALIZED VIEW {view} AS {query}; GRANT SELECT ON {view} TO public")
    expected = {view: answer(admin, f"TABLE {view} ORDER BY 1") for view in VIEWS}
    with adopted(database) as c:
        c("backup", c.dir / "all.sql")
        dsn, done = restore(server, "restored", c.dir / "all.sql")
    left = [view for view in VIEWS if f"REFRESH MATERIALIZED VIEW public.{view}: it may go by the absence of app.tenant" in done.stderr]
    unfilled = [view for view in VIEWS if connect(dsn).execute("SELECT NOT ispopulated FROM pg_matviews WHERE matviewname = %s", [view]).fetchone()[0]]
    for view in left:
        connect(dsn.replace("app@", f"{VIEWS[view][0]}@")).execute(f"REFRESH MATERIALIZED VIEW {view}")
    wrong = {view: got for view in VIEWS if (got := answer(connect(dsn), f"TABLE {view} ORDER BY 1")) != expected[view]}
    verdict(not wrong and unfilled == left and set(left) <= {"with_other_setting", "over_anns"} and (done.returncode != 0) == bool(left),
            f"expected the same rows in each view, got {wrong}, with {unfilled} unfilled and {done.stderr!r}")
