#!/usr/bin/python3
"""A store that owns no group is lost for good, and is taken out as the docs say. Each move that it had a copy for can end: one that was
flipped, and one that was not. The groups can then move again.
"""
import contextlib
import pathlib
import re
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import until
from rig import CLEAVE, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    def run(*argv: str, timeout: float = 60) -> bool:
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = c(*argv, check=False, timeout=timeout)
            print(f"$ cleave {' '.join(argv)} -> {done.returncode} {done.stderr.strip()[-250:] if done.returncode else ''}")
            return done.returncode == 0
        print(f"$ cleave {' '.join(argv)} did not end")
        return False

    def phase(group: str) -> str:
        return next(g["phase"] for g in c.status()["groups"] if g["name"] == group)

    ends = {"flipped": ("finish", "flipped", "--yes"), "following": ("abort", "following")}
    connect(c.routers()[0]).execute("".join(f"CREATE TABLE {g} (id int PRIMARY KEY); INSERT INTO {g} VALUES (1);" for g in ends))
    c.split("flipped", "flipped", "s1")
    c("move", "flipped", "--to", "s2")
    c("flip", "flipped")
    c("group", "create", "following", "--owner", "following", "--tables", "following")
    c("move", "following", "--to", "s1")
    c("pause", "flipped")
    c("reconcile")  # so that the copies have yet to be compared
    c("dev", "down", "--dir", c.dir)
    file = c.dir / "cluster.yaml"
    file.write_text(re.sub(r"(?m)^( *)- name: s1\n(\1 .*\n)+", "", file.read_text()))
    c("dev", "up", "--dir", c.dir, check=False, timeout=100)
    orders = [subprocess.Popen([CLEAVE, *argv], env=c.env) for argv in ends.values()]
    taken_out = until(lambda: c("reconcile", check=False).returncode == 0, 60, 0.5)
    for order in orders:
        order.kill()
    ended = taken_out and until(lambda: not {phase(group) for group in ends} & {"finishing", "aborting"}, 60)
    moved = ended and run("move", "flipped", "--to", "shared") and run("move", "following", "--to", "s2")
    rows = [answer(connect(c.routers()[0]), f"TABLE {group}") for group in ends]
    verdict(moved and rows == [[(1,)]] * 2, f"taken out: {taken_out}; the moves ended: {ended}; the groups could move again: {moved}; they have {rows}")
