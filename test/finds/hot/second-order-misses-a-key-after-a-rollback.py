#!/usr/bin/python3
"""An order that has rolled its update back to a savepoint still has its unique key, unless that was rolled back too."""
from crowd import SELL, STOCK, Client, heat
from rig import answer, cluster, connect, verdict

ADD = "INSERT INTO orders VALUES (#)"
CASES = {
    (ADD, "SAVEPOINT s", SELL, "ROLLBACK TO s"): "ERROR 23505",
    (ADD, "SAVEPOINT s", "SELECT 1 / 0", "ROLLBACK TO s", SELL): "ERROR 23505",
    ("SAVEPOINT s", ADD, SELL, "ROLLBACK TO s"): "INSERT 0 1",
    ("SAVEPOINT s", ADD, "ROLLBACK TO s", ADD, SELL): "ERROR 23505",
}

with cluster("shared", nodes=1, routers=1) as c:
    first, second, wrong = connect(c.routers()[0]), Client(c.routers()[0]), []
    first.execute(STOCK + "CREATE TABLE orders (key int PRIMARY KEY)")
    for key, (script, expected) in enumerate(CASES.items(), 1):
        heat(c.routers()[0])
        for sql in ("BEGIN", ADD.replace("#", "10#"), SELL, "COMMIT", "BEGIN", *script):
            answer(first, sql.replace("#", str(key)))
        got = [second(sql.replace("#", str(key)), 0.3) for sql in ("BEGIN", ADD)][-1]
        if expected == "INSERT 0 1":
            got.result(30)
        first.execute("COMMIT")
        if got.result() != expected:
            wrong.append(f"after {script}: {got.result()}")
        second("ROLLBACK").result()
    verdict(not wrong, "\n".join(wrong))
