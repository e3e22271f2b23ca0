#!/usr/bin/python3
"""Materialized views of one group move with it, and keep the rows of their last refresh. One that spans stores can be refreshed. In each phase
they give one PostgreSQL's answers, and the store that does not own them refuses a direct client. CONTROL=1 leaves the move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE t (k int PRIMARY KEY, n int); CREATE TABLE stays AS SELECT generate_series(1, 5) k; INSERT INTO t SELECT k, 0 FROM stays;
    CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
    CREATE MATERIALIZED VIEW whole AS TABLE t; CREATE UNIQUE INDEX ON whole (k); CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int n FROM whole;
    CREATE INDEX ON total (twice(n)); CREATE MATERIALIZED VIEW stale AS TABLE t; CREATE MATERIALIZED VIEW blinks AS TABLE t WITH NO DATA;
    CREATE MATERIALIZED VIEW spans AS WITH s AS (TABLE stays) SELECT k, n, date '2020-01-02' FROM t JOIN s USING (k); CREATE UNIQUE INDEX ON spans (k)"""
LOOKS = [f"SELECT v::text FROM {view} v ORDER BY 1" for view in ("whole", "total", "stale", "blinks", "spans", "born", "born_apart")] + [
    "SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1"]
CHANGES = ["UPDATE t SET n = n + 1", "REFRESH MATERIALIZED VIEW CONCURRENTLY whole", "REFRESH MATERIALIZED VIEW total", "REFRESH MATERIALIZED VIEW spans WITH NO DATA",
           "REFRESH MATERIALIZED VIEW CONCURRENTLY spans", "REFRESH MATERIALIZED VIEW spans", "BEGIN", "UPDATE t SET n = n + 1",
           "REFRESH MATERIALIZED VIEW CONCURRENTLY spans", "COMMIT", "INSERT INTO spans SELECT k FROM t", "DROP MATERIALIZED VIEW IF EXISTS born, born_apart",
           "CREATE MATERIALIZED VIEW born AS TABLE t", "CREATE MATERIALIZED VIEW born_apart AS SELECT * FROM t JOIN stays USING (k)",
           "REFRESH MATERIALIZED VIEW CONCURRENTLY born_apart", "UPDATE t SET n = n + 1"]
wrong = []


def compare(when: str, statements: list[str]) -> None:
    for sql in statements:
        if (got := answer(db, sql)) != (expected := answer(model, sql)):
            wrong.append(f"{when}: {sql}: {got}, not {expected}")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    db, model = connect(c.routers()[0], prepare_threshold=0), connect(reference)
    for side in db, model:
        side.execute(SCHEMA, prepare=False)
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    for i, (command, other) in enumerate([("move g --to s1", "s1"), ("flip g --force", "shared"), ("reverse g", "s1"), ("flip g --force", "shared"),
                                          ("finish g --yes", "shared"), ("move g --to shared", "shared"), ("flip g --force", "s1"), ("finish g --yes", "s1")]):
        if not CONTROL:
            c(*command.split())
            direct = connect(c.primary(other)["dsn"])
            for sql in "TABLE whole", "REFRESH MATERIALIZED VIEW whole", "REFRESH MATERIALIZED VIEW CONCURRENTLY whole":
                if not str(got := answer(direct, sql)).startswith("ERROR"):
                    wrong.append(f"after {command}, in {other}: {sql}: {got}")
            direct.close()
        compare(f"after {command}", LOOKS + CHANGES + [f"REFRESH MATERIALIZED VIEW blinks WITH {'NO ' * (i % 2)}DATA"] + LOOKS)
        if i == 0:
            if (done := c("check", "g", "--to", "s1", "--all", check=False)).returncode:
                wrong.append(done.stdout)
        elif i == 2:  # the follower crashes with refreshes on their way
            c.crash("s1-1")
    c("reconcile")
    verdict(not wrong, "\n".join(wrong[:10]))
