#!/usr/bin/python3
"""A process serves only its own role's gauges, which the example alerts go by."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import urllib.request

from rig import CONTROL, cluster, verdict

with cluster("shared", nodes=1, routers=1, all_control=True) as c:
    status = c.status()
    wrong = []
    for role in ("routers",) if CONTROL else ("routers", "coordinators", "movers", "control"):
        member = status[role][0]
        lines = urllib.request.urlopen(f"http://{member['http']}/metrics", timeout=10).read().decode().splitlines()
        foreign = (() if CONTROL else ("cleave_node_primary ", "cleave_node_voting ")) + (() if role == "routers" else ("cleave_router_clients ",))
        wrong += [f"{member['name']}: {line}" for line in lines if line.startswith(foreign)]
    verdict(not wrong, f"gauges of other roles: {wrong}")
