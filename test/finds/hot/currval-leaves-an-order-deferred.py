#!/usr/bin/python3
"""An order that asks for its new row's id with currval or lastval gets that id, and takes no hot row for it. A parameter may name the sequence."""
from crowd import SELL, STOCK, heat
from rig import answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    db, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    db.execute(STOCK + "CREATE TABLE bills (id serial PRIMARY KEY); SELECT nextval('bills_id_seq'); SELECT lastval()")
    told, taken = [], []
    for _ in range(2):
        heat(c.routers()[0])
        for sql in ("BEGIN", SELL, "INSERT INTO bills DEFAULT VALUES"):
            db.execute(sql)
        inside = answer(db, "SELECT currval('bills_id_seq'), lastval()")[0]
        taken += answer(direct, "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND state = 'idle in transaction' AND application_name !~ '^cleave'")[0]
        db.execute("COMMIT")
        told.append((*inside, *answer(db, "SELECT currval(%s)", ["bills_id_seq"])[0]))
    stored = answer(db, "SELECT id, id, id FROM bills ORDER BY 1")
    verdict(told == stored and not any(taken), f"the orders were told {told} and stored {stored}; their writes so far were {taken}")
