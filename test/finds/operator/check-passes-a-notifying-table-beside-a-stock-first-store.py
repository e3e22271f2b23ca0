#!/usr/bin/python3
"""The first store is a stock PostgreSQL (max_prepared_transactions = 0). The moved table is the usual outbox or audit log: a column defaults to txid_current(), and a
trigger notifies. check and flip pass, and afterwards EVERY insert fails with 0A000.

Promise: T2, K2 and B3. check blocks the same if a transaction names a table of each store.
Cause: the first store gives the id and joins the commit, and cannot prepare; nor can s1, which has notified. judgeTransaction (check/traffic.go) counts only the stores of tables.
CONTROL=1 lets the first store prepare."""
import time

from kit import adopted, with_password
from rig import CONTROL, answer, connect, plain, verdict

SCHEMA = """CREATE TABLE events (id serial PRIMARY KEY, tx bigint DEFAULT txid_current());
    CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('changed', TG_TABLE_NAME); RETURN NULL; END $$;
    CREATE TRIGGER tell AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION tell()"""


def work():
    return answer(conn, "INSERT INTO events DEFAULT VALUES")


with plain(settings="-c max_prepared_transactions=50" if CONTROL else "") as old, adopted() as c:
    connect(old).execute(SCHEMA)
    c.init(with_password(old), "s1")
    assert c.run()
    conn = connect(c.routers()[0], user="app", password="pw")
    c("group", "create", "g", "--owner", "g", "--tables", "events")
    for command in ("move", "g", "--to", "s1"), ("check", "g", "--to", "s1", "--all"), ("flip", "g"):
        expected = work()
        time.sleep(2.5)
        done = c(*command, check=False)
        print(done.stdout)
        if done.returncode:
            verdict("prepare" in done.stdout + done.stderr, f"{command[0]} is refused: {done.stderr}")
    got = work() and work()
    verdict(got == expected, f"before the flip {expected}, and after it {got}")
