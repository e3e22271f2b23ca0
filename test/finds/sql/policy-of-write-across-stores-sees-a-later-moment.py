#!/usr/bin/python3
# Expected to fail, by a race.
"""The policy of a table that INSERT ... SELECT writes sees the same moment as the rows that it fetches from another store (P4).

An ordinary policy, which looks its user up in a table, must not be refused. CONTROL=1 runs the same against one PostgreSQL.
"""
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

SCHEMA = """CREATE TABLE rates (version int); INSERT INTO rates VALUES (0); CREATE TABLE a_prices AS TABLE rates;
CREATE TABLE quotes (version int); CREATE POLICY fresh ON quotes USING (version = (TABLE rates)); ALTER TABLE quotes ENABLE ROW LEVEL SECURITY;
CREATE TABLE members AS SELECT 'clerk'::name AS who; CREATE TABLE notes (version int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY member ON notes USING (current_user IN (TABLE members));
CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk"""

with pair(SCHEMA, s2="") as p:
    conn, stop = p.theirs if CONTROL else p.ours, threading.Event()

    def publish() -> None:
        with connect(p.dsns[CONTROL]) as publisher:
            while not stop.is_set():
                publisher.execute("UPDATE rates SET version = version + 1; UPDATE a_prices SET version = version + 1")

    conn.execute("SET ROLE clerk")
    answers = {answer(conn, "INSERT INTO notes TABLE a_prices")}
    writer = threading.Thread(target=publish)
    writer.start()
    until = time.time() + 4
    while time.time() < until and answers == {"INSERT 0 1"}:
        answers.add(answer(conn, "INSERT INTO quotes TABLE a_prices"))
    stop.set()
    writer.join()
    verdict(answers == {"INSERT 0 1"}, f"expected every insert to pass its policy, got {answers}")
