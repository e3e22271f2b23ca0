#!/usr/bin/python3
"""In a sale, orders are stored under another session's tenant, if a default calls an IMMUTABLE function that reads a setting.

Such a label is a common trick for a tenant function. One PostgreSQL gives each client its own value: these clients prepare nothing,
and each session has one tenant for its whole life, so even its own cached plans would be right. Breaks C5, T1 and E1.

Cause: rehearsals now call the application's functions (shape/code.go), as a statement that is prepared on a shared connection. After five
runs PostgreSQL keeps a generic plan with the call folded in, and later sessions get that value. CONTROL=1 leaves the table cold.
"""
from crowd import CONTROL, SELL, STOCK, cluster, connect, heat, plain, verdict

SCHEMA = STOCK + """CREATE FUNCTION tenant() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.tenant') $$;
    CREATE TABLE orders (id int PRIMARY KEY, tenant text NOT NULL DEFAULT tenant())"""


def play(dsn: str, hot: bool) -> list:
    db = connect(dsn)
    db.execute("SET app.tenant = ''")
    db.execute(SCHEMA)
    if hot:
        heat(dsn)
    for n in range(40):
        with connect(dsn, prepare_threshold=None) as conn:
            for sql in (f"SET app.tenant = 't{n}'", "BEGIN", SELL, f"INSERT INTO orders (id) VALUES ({n})", "COMMIT"):
                conn.execute(sql)
    return db.execute("SELECT * FROM orders WHERE tenant <> 't' || id ORDER BY id").fetchall()


with cluster("shared", nodes=1) as c, plain() as reference:
    assert not play(reference, False)
    wrong = play(c.routers()[0], not CONTROL)
    verdict(not wrong, f"{len(wrong)} of 40 orders have another session's tenant: {wrong[:5]}")
