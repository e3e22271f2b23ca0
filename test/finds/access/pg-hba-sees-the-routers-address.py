#!/usr/bin/python3
"""An external first store's pg_hba.conf rejects one address. A client at that address must not get in through a router."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, from_elsewhere, outcome
from rig import verdict

ADMIT = "host all all 127.0.0.0/8 scram-sha-256"
FILES = ["host all all 127.0.0.2/32 reject", "", ADMIT, "host app ann 127.0.0.2 255.255.255.254 md5", "host all all all scram-sha-256",
         "host other all 127.0.0.2/32 scram-sha-256", "hostssl all all 127.0.0.2/32 scram-sha-256", "host all +staff 127.0.0.2/32 scram-sha-256",
         "host all +staff 127.0.0.2/32 reject\n" + ADMIT, "host all app 127.0.0.2/32 reject\n" + ADMIT, "host all all ::/0 reject\n" + ADMIT,
         "host sameuser all 127.0.0.2/32 scram-sha-256"]

with adopted(f"CREATE ROLE staff; CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}' IN ROLE staff") as c:
    addresses, wrong = from_elsewhere(), []
    for rules in FILES:
        c.admit(rules)
        direct, routed = (outcome(dsn, "ann", "SELECT 1") for dsn in addresses)
        if direct != routed:
            wrong.append((rules, direct, routed))
    verdict(not wrong, f"expected a router to judge as the server does, got {wrong}")
