#!/usr/bin/python3
"""An upgrade from 0.1.0 (OLD_CLEAVE) that cannot end in one store changes none."""
import os
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import rig
from kit import until
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

SERVERS = ["router-1", "coordinator-1", "coordinator-2", "mover-1", "mover-2"]
LIST = "ARRAY['new', 'paid']::code[]" if CONTROL else "'{new,paid}'::code[]"

rig.CLEAVE = os.environ["OLD_CLEAVE"]
with cluster("shared,s1", nodes=1, routers=1) as c:
    router, stores = c.routers()[0], {s: c.primary(s)["dsn"] for s in ("shared", "s1")}
    with connect(router) as conn:
        conn.execute(f"""CREATE DOMAIN code AS text CHECK (VALUE <> '');
            CREATE TABLE events (tx bigint, state code);
            CREATE VIEW my_events AS SELECT * FROM events WHERE tx = txid_current() AND state = ANY ({LIST});
            CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)""")
    c.split("orders", "orders", "s1")
    for name in SERVERS:
        c("dev", "stop", name, "--dir", c.dir)
    rig.CLEAVE = CLEAVE
    starts = [subprocess.Popen([CLEAVE, "dev", "start", name, "--dir", c.dir], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for name in SERVERS]
    well = until(lambda: c("status", "--check-members", check=False).returncode == 0, 45)
    for start in starts:
        start.kill()
    formats = {s: answer(connect(dsn), "SELECT format FROM cleave.meta")[0][0] for s, dsn in stores.items()}
    print("well:", well, "; formats:", formats)
    print({line.split("error=")[1] for line in (c.dir / "logs/router-1.log").read_text().splitlines() if "regenerate" in line})
    if not well and set(formats.values()) == {1}:
        verdict(not CONTROL, "the upgrade was refused, and changed nothing")
    got = answer(connect(router), "SELECT * FROM orders")
    verdict(got == [(1,)], f"expected [(1,)], got {got}")
