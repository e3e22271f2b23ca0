#!/usr/bin/python3
"""A program locks optimistically by xmin, and a report takes its column's name from a row. Both go on working after their table has had
pipelined parents, a change of a key, or a deletion that sets a key to null, as they did with 0.5.0. So they do if a flip lets such a write come first.

They were refused for good, since the write had run under a savepoint of the router's.
"""
import concurrent.futures

from pair import pair
from rig import answer, connect

TABLES = ["piped", "rekeyed", "unlinked", "raced", "flipped"]
SCHEMA = "".join(f"""CREATE TABLE {t} (id int PRIMARY KEY, n int DEFAULT 0, note text);
    CREATE TABLE a_{t} (id int REFERENCES {t} ON UPDATE CASCADE); INSERT INTO {t} VALUES (1), (2);""" for t in TABLES) + """
    ALTER TABLE unlinked ADD boss int DEFAULT 1 REFERENCES unlinked ON DELETE SET NULL;
    CREATE TABLE b_other (id int PRIMARY KEY); CREATE TABLE settings (col text); INSERT INTO settings VALUES ('id');
    CREATE FUNCTION report(t regclass) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE total bigint;
        BEGIN EXECUTE format('SELECT sum(%I) FROM %s', (TABLE settings), t) INTO total; RETURN total; END $$"""

with pair(SCHEMA, s2="b_other") as p, concurrent.futures.ThreadPoolExecutor() as pool:
    def report(table: str) -> None:
        p.compare(f"SELECT report('{table}')", may_refuse=False)

    def lock(table: str) -> None:
        p.compare(f"UPDATE {table} SET n = n + 1 WHERE id = 2 AND xmin = (SELECT xmin FROM {table} WHERE id = 2)", may_refuse=False)

    p.both("INSERT INTO a_piped VALUES (1)")  # only a router that has met both stores shares pipelines
    for link in p.ours.pgconn, p.theirs.pgconn:  # which sends them in one packet
        link.nonblocking = 0
        link.enter_pipeline_mode()
        for name in b"piped", b"a_piped":
            link.send_query_params(b"INSERT INTO %s VALUES ($1)" % name, [b"3"])
        link.pipeline_sync()
        results = [link.get_result() for _ in range(5)]
        assert [r.command_tuples for r in results[:3:2]] == [1, 1]
        link.exit_pipeline_mode()
    p.both("UPDATE rekeyed SET id = 2 WHERE id = 2")
    p.both("DELETE FROM unlinked WHERE id = 1")
    for table in "piped", "rekeyed", "unlinked":
        report(table)
        lock(table)

    # With no savepoint, a change of a key must still give its row back to the writer of a new child.
    outcomes = []
    for writer, changer, store in zip(p.connect(), p.connect(), (p.cluster.primary("s1")["dsn"], p.dsns[1])):
        writer.execute("BEGIN; INSERT INTO a_raced VALUES (2)")
        changer.execute("BEGIN")
        changed, watcher = pool.submit(answer, changer, "UPDATE raced SET id = id + 2, n = n + 10 WHERE id = 2 RETURNING n"), connect(store)
        while not changed.done() and not answer(watcher, "SELECT 1 FROM pg_locks WHERE NOT granted"):
            concurrent.futures.wait([changed], 0.01)
        outcomes.append([answer(writer, "UPDATE raced SET n = 1 WHERE id = 2"), answer(writer, "COMMIT"), changed.result(),
                         answer(changer, "SELECT id FROM raced WHERE xmin = pg_current_xact_id()::xid"), answer(changer, "COMMIT"), answer(writer, "TABLE a_raced")])
    p.judge("a change of a key beside a new child", outcomes[1], outcomes[0])

    report("flipped")
    p.cluster.split("later", "flipped", "s2")
    p.both("BEGIN; UPDATE flipped SET n = 5; UPDATE flipped SET id = 2 WHERE id = 2; COMMIT")
    lock("flipped")
    p.finish()
