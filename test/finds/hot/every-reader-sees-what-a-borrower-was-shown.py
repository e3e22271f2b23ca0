#!/usr/bin/python3
"""Whatever begins after a checkout was shown an order sees that order (P6): on either router, before and after a split, and when the coordinator is paused or killed."""
import random
import threading
import time
from collections import Counter

import psycopg
from crowd import answer, cluster, connect, verdict
from turns import SCHEMA, TAKE, holders, until

# Each is true, or a duplicate, if the order before turn {0} shows.
READERS = {
    "a point read": ["SELECT sold >= {0} - 1 FROM stock WHERE id = 1"],
    "a key": ["SELECT true FROM sales WHERE product = 1 AND turn = {1}"],
    "a count": ["SELECT count(*) >= {0} - 1 FROM sales WHERE product = 1"],
    "a join": ["SELECT count(*) >= {0} - 1 AND count(*) = max(sold) FROM stock JOIN sales ON product = id WHERE id = 1"],
    "a snapshot": ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM buyers", "SELECT sold >= {0} - 1 FROM stock WHERE id = 1"],
    "a serializable one": ["BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT sold >= {0} - 1 FROM stock WHERE id = 1"],
    "a standby": ["SET cleave.standby = on", "SELECT count(*) >= {0} - 1 FROM sales WHERE product = 1"],
    "dynamic SQL": ["SELECT counted() >= {0} - 1"],
    "an update": ["BEGIN", "UPDATE sales SET buyer = 2 WHERE product = 1 AND turn = {1} RETURNING true"],
    "a child": ["INSERT INTO refunds VALUES (1, {1}) RETURNING true"],
    "a duplicate": ["BEGIN", "INSERT INTO sales VALUES (1, 1, {1})"],
}
MORE = """; CREATE TABLE refunds (product int, turn int, FOREIGN KEY (product, turn) REFERENCES sales (product, turn));
CREATE TABLE notes (turn int);
CREATE FUNCTION counted(OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT count(*) FROM ' || lower('SALES') INTO n; END $$;
UPDATE stock SET sold = 1 WHERE id = 1; INSERT INTO sales VALUES (1, 1, 1)"""

with cluster("shared,s1", nodes=3, routers=2) as c:
    routers, done, first = c.routers(), threading.Event(), c.primary("shared")["dsn"]
    connect(routers[0]).execute(SCHEMA + MORE)
    read, missed, stage = Counter(), Counter(), "unsplit"

    def misses(kind: str, conn: psycopg.Connection, direct: psycopg.Connection, turn: int) -> bool | None:
        if kind == "a note":  # which no snapshot may show without the order
            conn.execute(f"INSERT INTO notes VALUES ({turn})")
            return stage == "unsplit" and answer(direct, "SELECT (SELECT max(turn) FROM notes) - 1 <= count(*) FROM sales") != [(True,)]
        if kind == "a pipeline":
            with conn.pipeline():
                found = [conn.execute(sql) for sql in ("SELECT id FROM buyers", f"SELECT turn FROM sales WHERE turn = {turn - 1}")]
            return not found[1].fetchall()
        got = [answer(conn, sql.format(turn, turn - 1)) for sql in READERS[kind]]
        conn.execute("ROLLBACK; RESET cleave.standby")
        return None if "ERROR 40001" in got else got[-1] not in ([(True,)], "ERROR 23505")

    def shop(dsn: str) -> None:
        conn, others, direct = connect(dsn), [connect(router) for router in routers], connect(first)
        while not done.is_set():
            kind = random.choice([*READERS, "a note", "a pipeline"])
            try:
                conn.execute("BEGIN")
                turn = conn.execute(TAKE.format(1)).fetchall()[0][0]
                wrong = stage != "moving" and misses(kind, random.choice(others), direct, turn)
                missed[kind] += bool(wrong)
                conn.execute(f"INSERT INTO sales VALUES (1, 1, {turn})")
                conn.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                answer(conn, "ROLLBACK")
                continue
            read[kind] += wrong is not None

    def goes_on(each: int) -> None:
        before, handed = read.copy(), holders(c)
        until(lambda: holders(c) > handed + 12 * each and all(read[kind] > before[kind] + each for kind in READERS), "the orders have stopped")

    shoppers = [threading.Thread(target=shop, args=[routers[n % 2]], daemon=True) for n in range(10)]
    for shopper in shoppers:
        shopper.start()
    goes_on(5)
    stage = "moving"  # a flip would hold a reader while it waited for that reader's order
    c.split("inventory", "stock", "s1")
    stage = "split"
    goes_on(5)
    leader = c.status()["coordinators"][0]["name"]
    c.pause(leader)
    time.sleep(1)
    c.resume()
    goes_on(2)
    c.kill(leader)
    goes_on(2)
    done.set()
    for shopper in shoppers:
        shopper.join()
    verdict(not +missed, f"of {read.total()} readers, these missed an order: {dict(+missed)}")
