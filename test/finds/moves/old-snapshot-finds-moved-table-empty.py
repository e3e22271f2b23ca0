#!/usr/bin/python3
"""A transaction that keeps its snapshot sees a table's rows as of then, or gets an error if the table has moved since.

That holds once the move is finished too: for tables that `cleave group apply --move` takes into a group and out of one, for dynamic SQL, and for
a table that has left and come back. A later snapshot reads them, and nothing is left on the tables afterwards. CONTROL=1 leaves the moves out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import until
from rig import CONTROL, answer, cluster, connect, verdict

ROWS, REFUSED, wrong = [(100,)], ("ERROR 40001", "ERROR 0A000"), []


def snapshot(level: str = "REPEATABLE READ"):
    report = connect(c.routers()[0])
    report.execute(f"BEGIN ISOLATION LEVEL {level}")
    assert answer(report, "SELECT count(*) FROM customers") == ROWS
    return report


def expect(report, sql: str, *right) -> None:
    if (got := answer(report, sql)) not in right:
        wrong.append((sql, got))
    if (ended := answer(report, "COMMIT")) not in ("ROLLBACK" if got in REFUSED else "COMMIT", *right):
        wrong.append((sql, ended))


with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    for table in ("customers", "orders", "refunds", "notes"):
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, paid bool); INSERT INTO {table} SELECT generate_series(1, 100)")
    db.execute("CREATE FUNCTION rows_in(t text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT count(*) FROM %I', t) INTO n; END $$")
    before_all = snapshot()
    c.split("g", "orders,notes", "s1")
    cases = {"SELECT count(*) FROM refunds": ROWS, "SELECT count(*) FROM notes": ROWS, "UPDATE refunds SET paid = true": "UPDATE 100"}
    reports, levels = {sql: snapshot() for sql in cases}, [snapshot(), snapshot("SERIALIZABLE")]
    if not CONTROL:
        (file := c.dir / "groups.yaml").write_text("version: 1\ngroups:\n  - {name: g, owner: g, tables: [orders, refunds]}\n")
        c("group", "apply", file, "--move")
    for sql, report in reports.items():
        expect(report, sql, cases[sql], "ERROR 40001")
    if not CONTROL:
        c("move", "g", "--to", "shared")
        c("flip", "g")
        later = snapshot()
        expect(before_all, "SELECT rows_in('orders')", ROWS, *REFUSED)
        c("finish", "g", "--yes")
        expect(later, "SELECT rows_in('orders')", ROWS)
    for report in levels:
        expect(report, "SELECT rows_in('orders')", ROWS, *REFUSED)
    tidy = until(lambda: answer(db, "SELECT count(*) FROM pg_statistic_ext WHERE stxname ~ '^arrival'") == [(0,)], 30)
    verdict(not wrong and tidy, f"each table has always had 100 rows; wrong answers: {wrong}; tidied up: {tidy}")
