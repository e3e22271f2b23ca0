#!/usr/bin/python3
"""`cleave reconcile` notices column, function and schema privileges, a view's options, a rule and a domain's default that differ between stores."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """
CREATE ROLE clerk LOGIN PASSWORD 'pw';
CREATE DOMAIN status AS text DEFAULT 'new';
CREATE TABLE staff (id int PRIMARY KEY, salary int, status status, gone bool NOT NULL DEFAULT false);
INSERT INTO staff (id, salary) VALUES (1, 100), (2, 200);
GRANT SELECT (id, salary) ON staff TO clerk;
CREATE FUNCTION top_salary() RETURNS int LANGUAGE sql SECURITY DEFINER RETURN (SELECT max(salary) FROM staff);
CREATE VIEW salaries AS SELECT salary FROM staff;
GRANT SELECT ON salaries TO clerk;
CREATE SCHEMA hr;
CREATE TABLE hr.reviews (id int PRIMARY KEY);
INSERT INTO hr.reviews VALUES (7);
GRANT USAGE ON SCHEMA hr TO clerk;
GRANT SELECT ON hr.reviews TO clerk;
"""
MIGRATION = """
REVOKE SELECT (salary) ON staff FROM clerk;
REVOKE EXECUTE ON FUNCTION top_salary FROM PUBLIC;
REVOKE USAGE ON SCHEMA hr FROM clerk;
ALTER VIEW salaries SET (security_invoker);
ALTER DOMAIN status SET DEFAULT 'pending';
CREATE RULE keep AS ON DELETE TO staff DO INSTEAD UPDATE staff SET gone = true WHERE id = OLD.id;
"""


def observe(dsn: str) -> dict[str, object]:
    seen: dict[str, object] = {}
    with connect(dsn, user="clerk", password="pw") as clerk, connect(dsn) as app:
        for sql in ("SELECT max(salary) FROM staff", "SELECT top_salary()", "SELECT max(salary) FROM salaries", "SELECT id FROM hr.reviews"):
            seen[sql] = answer(clerk, sql)
        app.execute("BEGIN")
        seen["default"] = answer(app, "INSERT INTO staff (id) VALUES (3) RETURNING status::text")
        app.execute("DELETE FROM staff WHERE id = 1")
        seen["soft delete"] = answer(app, "SELECT id, gone FROM staff WHERE id = 1")
        app.execute("ROLLBACK")
    return seen


with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute(SCHEMA)
    c("group", "create", "hr", "--owner", "hr", "--tables", "staff,hr.reviews")
    c("move", "hr", "--to", "s1")
    connect(router if CONTROL else c.primary("shared")["dsn"]).execute(MIGRATION)
    reconcile = c("reconcile", check=False)
    print("reconcile: exit", reconcile.returncode, reconcile.stdout.strip(), reconcile.stderr.strip())
    expected = observe(router)
    flip = c("flip", "hr", check=False)
    print("flip: exit", flip.returncode, flip.stdout.strip())
    got = observe(router)
    for what in expected:
        print(f"  {what}: before the flip {expected[what]}, after it {got[what]}")
    verdict(got == expected, f"{sum(got[k] != expected[k] for k in got)} of {len(got)} answers changed at the flip")
