"""One client inserts a child, another deletes its parent, and the first then updates that parent and commits. On one PostgreSQL the delete waits
before it has the row, and both succeed. Between stores it has the row by then, and must give it back."""
import concurrent.futures
import time

from pair import pair
from rig import answer, connect

SCHEMA = """CREATE TABLE firms (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY, firm int REFERENCES firms ON DELETE CASCADE, orders int);
    CREATE TABLE a_orders (buyer int REFERENCES users ON DELETE CASCADE); CREATE FUNCTION purge() RETURNS void LANGUAGE sql AS 'DELETE FROM users'"""


def judge(*removals: str) -> None:
    with pair(SCHEMA, s2="") as p, concurrent.futures.ThreadPoolExecutor() as pool:
        for removal in removals:
            p.both("DELETE FROM firms; INSERT INTO firms VALUES (1); INSERT INTO users VALUES (1, 1, 0)")
            outcomes = []
            for writer, remover, store in zip(p.connect(), p.connect(), (p.cluster.primary("s1")["dsn"], p.dsns[1])):
                writer.execute("BEGIN; INSERT INTO a_orders VALUES (1)")
                removed, watcher = pool.submit(answer, remover, removal), connect(store)
                while not removed.done() and not answer(watcher, "SELECT 1 FROM pg_locks WHERE NOT granted"):
                    time.sleep(0.01)
                end = "ROLLBACK" if "REPEATABLE" in removal else "COMMIT"  # a child that its snapshot lacks would fail it anyway
                outcomes.append([answer(writer, "UPDATE users SET orders = 1"), answer(writer, end), removed.result()])
                remover.close()
            p.judge(removal, outcomes[1], outcomes[0])
        p.finish()
