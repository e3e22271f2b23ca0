#!/usr/bin/python3
"""An adopted database that has had pg_upgrade under an earlier release (OLD_CLEAVE) is upgraded to this one.

CONTROL=1 leaves out pg_upgrade.
"""
import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import ops
import rig
from majors import pg_upgrade
from rig import CLEAVE, CONTROL, PORT, verdict

with ops.server(PORT + 190) as first, ops.adopted(ops.newer_bin()) as c:
    rig.CLEAVE = ops.CLEAVE = os.environ["OLD_CLEAVE"]
    c.init(first)
    c.run()
    c.stop()
    assert CONTROL or not pg_upgrade(first)
    rig.CLEAVE = ops.CLEAVE = CLEAVE
    try:
        c.run(20)
    except RuntimeError:
        verdict(False, str({line.split("error=")[1] for line in (c.dir / "cleave.log").read_text().splitlines() if "cannot upgrade" in line}))
    verdict(True, "the stores were upgraded")
