#!/usr/bin/python3
"""PostgreSQL stops statement_timeout before it commits, so a deferred key's check may wait behind a migration of the parent. Between stores the COMMIT gets 57014,
and the transaction is lost. All of Django's keys are deferred.

Promise: T1, Q9. No fault is needed.
Cause: the check is a statement on the client's connection (BeforeCommit in cross/foreignkey/enforcer.go), and only router/txn/gate.go lifts the limit. CONTROL=1 sets no limit.
"""
import threading

from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1); CREATE TABLE a_t (id int PRIMARY KEY, u int REFERENCES users INITIALLY DEFERRED)", s2="") as p:
    answers = []
    for conn, migration in zip((p.ours, p.theirs), p.connect()):
        conn.execute("BEGIN; INSERT INTO a_t VALUES (1, 1)")
        conn.execute(f"SET statement_timeout = {0 if CONTROL else 2000}")
        migration.execute("BEGIN; ALTER TABLE users ADD name text")
        ending = threading.Timer(6, migration.execute, ["ROLLBACK"])
        ending.start()
        answers.append(answer(conn, "COMMIT"))
        ending.join()
    p.judge("COMMIT", answers[1], answers[0])
    p.finish()
