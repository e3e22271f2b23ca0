#!/usr/bin/python3
"""A materialized view over two stores, with long values, is refreshed in both ways beside a publication of all tables. The feed gets the transaction's other writes, and none of the view's."""
from feedkit import logical, poll
from rig import answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    app, first = connect(c.routers()[0]), c.primary("shared")["dsn"]
    app.execute("""CREATE TABLE stays (id int PRIMARY KEY); CREATE TABLE moves (id int PRIMARY KEY); INSERT INTO stays VALUES (0); INSERT INTO moves SELECT generate_series(1, 500);
        CREATE SCHEMA reports; CREATE MATERIALIZED VIEW reports.long AS SELECT s.id, string_agg(md5(m.id::text), '') FROM stays s, moves m GROUP BY 1;
        CREATE UNIQUE INDEX ON reports.long (id)""")
    app.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    c("group", "create", "g", "--owner", "g", "--tables", "moves")
    c("move", "g", "--to", "s1")
    c("flip", "g", "--carry-feeds")
    connect(first).execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    for n, how in enumerate(("", "CONCURRENTLY"), 1):
        for sql in "BEGIN", f"REFRESH MATERIALIZED VIEW {how} reports.long", f"INSERT INTO stays VALUES ({n})", "COMMIT":
            app.execute(sql)
    got = poll(first, "reader", "changes"), answer(app, "SELECT id FROM reports.long ORDER BY 1"), answer(app, "SELECT relname FROM pg_class WHERE relrewrite <> 0 OR relreplident = 'f'")
    verdict(got == ([("I", "1"), ("I", "2")], [(0,), (1,)], []), f"the events, the view's rows and the marks that are left: {got}")
