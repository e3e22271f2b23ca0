#!/usr/bin/python3
"""A child table has the usual soft-delete rule, ON DELETE DO INSTEAD UPDATE. PostgreSQL fails a parent's delete, since the rule has rewritten its cascade.
Between stores the delete commits, and the children stay as orphans under a valid key. So with DO INSTEAD NOTHING on an append-only table, and with SET NULL.

Promise: P7, Q9, Q10. No fault is needed.
Cause: see README.md. CONTROL=1 leaves the rules out.
"""
from pair import pair
from rig import CONTROL, answer

RULES = """CREATE RULE soft AS ON DELETE TO a_orders DO INSTEAD UPDATE a_orders SET deleted = true WHERE id = old.id;
CREATE RULE keep AS ON DELETE TO a_ledger DO INSTEAD NOTHING; CREATE RULE fixed AS ON UPDATE TO a_notes DO INSTEAD NOTHING"""
with pair("""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2), (3);
CREATE TABLE a_orders (id int PRIMARY KEY, u int REFERENCES users ON DELETE CASCADE, deleted bool); INSERT INTO a_orders VALUES (1, 1);
CREATE TABLE a_ledger (id int PRIMARY KEY, u int REFERENCES users ON DELETE CASCADE); INSERT INTO a_ledger VALUES (1, 2);
CREATE TABLE a_notes (id int PRIMARY KEY, u int REFERENCES users ON DELETE SET NULL); INSERT INTO a_notes VALUES (1, 3);""" + ("" if CONTROL else RULES), s2="") as p:
    for user, child in enumerate(("a_orders", "a_ledger", "a_notes"), 1):
        print(child, [answer(conn, f"DELETE FROM users WHERE id = {user}") for conn in (p.theirs, p.ours)])
        p.compare(f"SELECT count(*) AS orphans FROM {child} WHERE u NOT IN (SELECT id FROM users)")
    p.finish()
