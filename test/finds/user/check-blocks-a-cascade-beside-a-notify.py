#!/usr/bin/python3
# Expected to fail.
"""`cleave check` blocks a flip for a transaction that works after it: a delete whose trigger notifies in the first store, and which
cascades to the group. The operator is left with --force, which also passes true blocks. It is the converse of the rule that
`check` finds what cannot be kept (docs/check.md: "Something that runs today would fail afterwards").

The recorder (move/traffic/recorder.go) marks every table of a notifying statement, those of its cascades too, so
judgeTransaction (move/check/traffic.go) takes both stores for unable to prepare.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""
        CREATE TABLE goods (id int PRIMARY KEY);
        CREATE TABLE basket_lines (id int PRIMARY KEY, good int REFERENCES goods ON DELETE CASCADE);
        INSERT INTO goods SELECT generate_series(1, 20);
        INSERT INTO basket_lines SELECT id, id FROM goods;
        CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('goods', 'gone'); RETURN NULL; END $$""")
    if not CONTROL:
        conn.execute("CREATE TRIGGER announce AFTER DELETE ON goods FOR EACH ROW EXECUTE FUNCTION announce()")

    def remove(good: int) -> list[object]:
        return [answer(conn, sql) for sql in ("BEGIN", f"DELETE FROM goods WHERE id = {good}", "COMMIT")]

    before = [remove(good) for good in range(1, 11)][-1]
    c("group", "create", "baskets", "--owner", "baskets", "--tables", "basket_lines")
    c("move", "baskets", "--to", "s1")
    time.sleep(6)
    blocked = c("check", "baskets", "--to", "s1", check=False).returncode != 0
    c("flip", "baskets", "--force")
    works = remove(11) == before and answer(conn, "SELECT count(*) FROM basket_lines") == [(9,)]
    verdict(blocked != works, f"expected check to block only what fails after the flip, got blocked={blocked} and works={works}")
