#!/usr/bin/python3
"""A SERIALIZABLE transaction makes its first read under a savepoint with SET TRANSACTION READ ONLY, as a helper does that guards a read. When the savepoint ends it may
write again. Its foreign key then sees a parent in another store that was committed after its snapshot: the insert commits, where PostgreSQL gives 23503.

Breaks P3, P4 and P7. CONTROL=1 leaves READ ONLY out."""
from pair import pair
from rig import CONTROL, answer

with pair("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE a_orders (customer int REFERENCES customers)", s2="") as p:
    others = p.connect()
    for customer, ending in enumerate(("RELEASE", "ROLLBACK TO")):
        results = []
        for conn, other in zip((p.ours, p.theirs), others):
            for sql in ("BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT s", *([] if CONTROL else ["SET TRANSACTION READ ONLY"]), "TABLE a_orders", f"{ending} s"):
                conn.execute(sql)
            other.execute(f"INSERT INTO customers VALUES ({customer})")
            results.append(answer(conn, f"INSERT INTO a_orders VALUES ({customer})"))
            results[-1] = results[-1] if (end := answer(conn, "COMMIT")) in ("COMMIT", "ROLLBACK") else end
        if results[0] not in ("ERROR 40001", "ERROR 0A000"):
            p.judge(f"an insert after {ending}", results[1], results[0])
    p.finish()
