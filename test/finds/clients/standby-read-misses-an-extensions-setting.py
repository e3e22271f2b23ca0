#!/usr/bin/python3
"""A setting of a library that is loaded on demand is in the primary's files alone, and then in the standbys' alone. A read on a standby answers as the primary does."""
from standbykit import until, use_standbys
from rig import answer, cluster, connect, verdict

QUESTION = "SELECT first_id() FROM t LIMIT 1"

with cluster("shared", nodes=3, routers=1) as c:
    dsn, got = c.routers()[0], []
    connect(dsn).execute("""CREATE TABLE t AS SELECT generate_series(1, 2) id;
        CREATE FUNCTION first_id() RETURNS int LANGUAGE plpgsql STABLE AS 'DECLARE n int; BEGIN SELECT id INTO n FROM t ORDER BY 1; RETURN n; END'""")
    for strict in True, False:
        for node in c.nodes("shared"):
            server, has = connect(node["dsn"]), (node["role"] == "primary") == strict
            server.execute("LOAD 'plpgsql'")
            server.execute(f"ALTER SYSTEM SET plpgsql.extra_errors = {'too_many_rows' if has else 'DEFAULT'}")
            server.execute("SELECT pg_reload_conf()")
            assert until(lambda: (answer(server, "SHOW plpgsql.extra_errors") != [("none",)]) == has)
        c("dev", "stop", "router-1", "--dir", c.dir)
        c.start("router-1")
        reports = until(lambda: connect(dsn))
        use_standbys(c, reports, "TABLE t")
        got.append({str(answer(reports, QUESTION)) for _ in range(10)})
    verdict(got == [{"ERROR P0003"}, {"[(1,)]"}], f"expected an error and then a row, got {got}")
