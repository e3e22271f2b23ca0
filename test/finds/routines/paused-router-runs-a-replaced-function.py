#!/usr/bin/python3
# Expected to fail.
"""CREATE OR REPLACE FUNCTION is acknowledged while another router is paused. A call that is sent to that router afterwards runs the old body, and
commits its writes, if the function spans stores. One that stays in a store runs the new body. CONTROL=1 leaves the pause out.

Breaks T1, W2 and B16. Cause: routineFor in internal/router/front/routine.go takes the function's copy from the catalog that the router had
before it had a lease again. invoke never looks at the schema again, as fireAfter does, and each call is only checked against its own plan.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

ROUNDS = 5


def charge(fee: int) -> str:
    return f"""CREATE OR REPLACE FUNCTION take_fee() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO a_fees VALUES ({fee}); INSERT INTO log VALUES ('charged'); RETURN {fee}; END $$"""


with cluster("shared,s1", nodes=1, routers=2) as c:
    first, second = c.routers()
    deployer = connect(first)
    deployer.execute("CREATE TABLE a_fees (fee int); CREATE TABLE log (entry text);" + charge(0))
    c.split("g", "a_fees", "s1")
    stale = []
    for fee in range(1, ROUNDS + 1):
        client = connect(second)
        client.execute("SELECT take_fee()")
        if not CONTROL:
            c.pause("router-2")
        deployer.execute(charge(fee))
        client.pgconn.send_query(b"SELECT take_fee()")
        client.pgconn.flush()
        c.resume()
        result = client.pgconn.get_result()
        got = result.error_field(ord("C")) or int(result.get_value(0, 0))
        print(f"after the fee became {fee}: {got}", flush=True)
        if isinstance(got, int) and got != fee:
            stale.append((fee, got))
    verdict(not stale, f"expected the new fee or an error, got (new, charged) {stale}" if stale else "each call ran the acknowledged body")
