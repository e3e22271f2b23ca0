#!/usr/bin/python3
"""Open transactions follow a table that gets a group and flips. One that has read a ctid deletes no other row. A cursor's function,
and one that dynamic SQL calls, read no old copy. A snapshot is not failed by a group alone. CONTROL=1 leaves the flip out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

RETRY, REFUSED = "ERROR 40001", "ERROR 0A000"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, deleter, fetcher, caller, reporter = (connect(c.routers()[0]) for _ in range(5))
    db.execute("""CREATE TABLE accounts (k int PRIMARY KEY, v int); INSERT INTO accounts SELECT generate_series(0, 5000), 0;
        DELETE FROM accounts WHERE k = 0; ANALYZE accounts;
        CREATE FUNCTION balance(i int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM accounts WHERE k = i); END';
        CREATE FUNCTION report(f text, i int, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I($1)', f) INTO n USING i; END $$""")
    deleter.execute("BEGIN")
    (place,), = deleter.execute("SELECT ctid::text FROM accounts WHERE k = 3")
    fetcher.execute("BEGIN; DECLARE c CURSOR FOR SELECT k, balance(k) FROM generate_series(1, 20) k; FETCH 10 c")
    reporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts LIMIT 1")
    c("group", "create", "g", "--owner", "g", "--tables", "accounts")
    got = [(answer(reporter, "SELECT count(*) FROM accounts"), [[(5000,)]])]
    reporter.execute("COMMIT")
    c("move", "g", "--to", "s1")
    caller.execute("BEGIN")
    for _ in range(10):
        assert answer(caller, "SELECT report(%s, 11)", ["balance"]) == [(0,)]
    if not CONTROL:
        c("flip", "g", "--force")  # `check` may have seen the dynamic call
    db.execute("UPDATE accounts SET v = 7 WHERE k = 11")
    got += [
        (answer(deleter, f"DELETE FROM accounts WHERE ctid = '{place}' RETURNING k"), [[(3,)], RETRY]),
        (answer(fetcher, "FETCH 1 c"), [[(11, 7)], RETRY]),
        (answer(caller, "SELECT report(%s, 11)", ["balance"]), [[(7,)], RETRY, REFUSED]),
    ]
    verdict(all(told in right for told, right in got), f"the snapshot, the delete, the cursor and the dynamic call gave {[told for told, _ in got]}")
