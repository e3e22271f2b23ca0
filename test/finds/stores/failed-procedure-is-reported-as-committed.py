#!/usr/bin/python3
"""A procedure that ends in COMMIT, and meets a serialization failure before it has committed anything, gets 40001. CONTROL=1 leaves
the COMMIT out.
"""
import time

from helpers import Background
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
    CREATE PROCEDURE deposit(amount int) LANGUAGE plpgsql AS $$
    BEGIN UPDATE accounts SET balance = balance + amount WHERE id = 1; {'' if CONTROL else 'COMMIT;'} END $$"""


def collide(dsn: str) -> tuple[str, str, int]:
    """Returns what the call got, its message, and the balance afterwards."""
    rival, caller = connect(dsn), connect(dsn)
    rival.execute(SCHEMA)
    caller.execute("SET default_transaction_isolation = 'repeatable read'")
    rival.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    call = Background(lambda: caller.execute("CALL deposit(100)").statusmessage)
    time.sleep(0.5)
    rival.execute("COMMIT")
    call.join(30)
    return call.result, call.message, answer(rival, "SELECT balance FROM accounts")[0][0]


with cluster("shared", nodes=1) as c, plain() as reference:
    expected, got = collide(reference), collide(c.routers()[0])
    claims_a_commit = got[0] == "CALL" or "was committed" in got[1]
    verdict(claims_a_commit == (got[2] == 101), f"expected {expected}, got {got}")
