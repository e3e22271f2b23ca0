#!/usr/bin/python3
"""A SERIALIZABLE transaction adds a foreign key to another store, and then inserts a child whose parent is newer than its snapshot. That is accepted, where PostgreSQL gives 23503.

Breaks the rule of one PostgreSQL's answer. 40001 will do, if the next attempt is right. CONTROL=1 moves nothing."""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE a_users (id int PRIMARY KEY); INSERT INTO a_users VALUES (0); CREATE TABLE notes (author int); INSERT INTO notes VALUES (0)", s1="" if CONTROL else "a_*", s2="") as p:
    others = p.connect()
    for user in 1, 2:
        p.both("BEGIN ISOLATION LEVEL SERIALIZABLE")
        p.both("TABLE notes")
        for other in others:
            other.execute(f"INSERT INTO a_users VALUES ({user})")
        p.both("ALTER TABLE notes ADD FOREIGN KEY (author) REFERENCES a_users NOT VALID")
        insert = f"INSERT INTO notes VALUES ({user})"
        if (got := answer(p.ours, insert)) != "ERROR 40001" or user == 2:
            p.judge(insert, answer(p.theirs, insert), got)
        p.both("ROLLBACK")
    p.finish()
