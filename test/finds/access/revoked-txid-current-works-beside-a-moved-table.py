#!/usr/bin/python3
"""EXECUTE on txid_current() is revoked from PUBLIC. In a query of a moved table an ordinary role can call it all the same. Breaks A1. Same kind as revoked-functions-have-open-twins.
Cause: the router puts the first store's id in place of the call, and cleave.txid_current in internal/store/schema/26_transaction_id.sql is open to all."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, verdict
from roles import PASSWORD, everywhere, outcome

with cluster(nodes=1, routers=1) as c:
    router = c.routers()[0]
    everywhere([router], f"""CREATE ROLE web LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        GRANT SELECT ON orders TO web; REVOKE EXECUTE ON FUNCTION txid_current, pg_current_xact_id FROM PUBLIC""")
    if not CONTROL:
        c.split("orders", "orders", "s1")
    got = [outcome(router, "web", f"BEGIN; SELECT {function}() FROM orders WHERE id = 1") for function in ("txid_current", "pg_current_xact_id")]
    verdict(got == ["ERROR 42501"] * 2, f"got {got}")
