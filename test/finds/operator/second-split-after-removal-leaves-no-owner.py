#!/usr/bin/python3
"""After cleave is removed from a database, a store of the earlier split is refused until it is emptied."""
import pathlib
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, removal, with_password
from rig import CONTROL, PORT, answer, connect, plain, verdict

with plain() as database, adopted() as c:
    direct = connect(database)
    direct.execute("CREATE TABLE loans (id serial PRIMARY KEY); INSERT INTO loans DEFAULT VALUES")
    direct.close()
    c.init(with_password(database), "lending")
    assert c.run()
    c.split("loans", "loans", "lending")
    c("move", "loans", "--to", "shared")
    c("flip", "loans")
    c("finish", "loans", "--yes")
    c.stop()
    direct = connect(database)
    direct.execute(removal())
    if CONTROL:
        shutil.rmtree(c.dir / "data")

    if not c.run(seconds=30):
        verdict(not CONTROL, "cleave refused to start: " + c("status", check=False).stdout[-300:])
    for command in (("group", "create", "loans", "--owner", "loans", "--tables", "loans"), ("move", "loans", "--to", "lending")):
        if (done := c(*command, check=False)).returncode:
            verdict(not CONTROL, f"{command[0]} was refused: {done.stderr.strip()}")
    try:
        print("flip: exit", c("flip", "loans", check=False, timeout=20).returncode)
    except subprocess.TimeoutExpired:
        print("flip: no answer in 20 s; status --check: exit", c("status", "--check", check=False).returncode)
        for verb in ("reverse", "abort"):
            print(f"{verb}:", c(verb, "loans", check=False).stderr.strip())
    got = answer(connect(f"postgres://app:pw@127.0.0.1:{PORT}/app"), "SELECT * FROM loans")
    verdict(got == [(1,)], f"expected [(1,)], got {got}")
