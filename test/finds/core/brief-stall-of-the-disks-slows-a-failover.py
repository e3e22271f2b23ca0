#!/usr/bin/python3
"""One flush takes 2 s on each standby, and all the others are quick. Leases must stay short, since a failover waits 4 s for long ones."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict
from slow_disk import preloaded, require_loaded

with preloaded(2000), cluster("shared", routers=1) as c:
    client, standbys = connect(c.routers()[0]), [n for n in c.nodes("shared") if n["role"] != "primary"]
    client.execute("CREATE TABLE notes ()")
    require_loaded(standbys[0])
    flags = [pathlib.Path(answer(connect(n["dsn"]), "SHOW data_directory")[0][0]) / "stall-once" for n in standbys if not CONTROL]
    for flag in flags:
        flag.touch()
    written = 0
    while written < 20 or any(flag.exists() for flag in flags):
        written += answer(client, "INSERT INTO notes DEFAULT VALUES") == "INSERT 0 1"
        time.sleep(0.05)
    long = [log.name for log in (c.dir / "logs").iterdir() if "leases are long" in log.read_text()]
    verdict(not long, f"expected short leases throughout, got long ones in {long}")
