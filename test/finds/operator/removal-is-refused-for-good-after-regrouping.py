#!/usr/bin/python3
"""The runbook's SQL removes cleave once every group is home, also if a table was once added to a moved group with --move."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, removal, with_password
from rig import CONTROL, answer, connect, plain, verdict

with plain() as database, adopted() as c:
    direct = connect(database)
    direct.execute("CREATE TABLE loans (id int PRIMARY KEY); CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1)")
    direct.close()
    c.init(with_password(database), "lending")
    assert c.run()
    c.split("loans", "loans,fees" if CONTROL else "loans", "lending")
    c("group", "create", "loans", "--owner", "loans", "--tables", "loans,fees", "--replace", "--move")
    c("move", "loans", "--to", "shared")
    c("flip", "loans")
    c("finish", "loans", "--yes")
    print("groups:", [(g["name"], g["store"], g["phase"]) for g in c.status()["groups"]])
    c.stop()
    direct = connect(database)
    print("records in the first store:", answer(direct, "SELECT group_id, state FROM cleave.authority ORDER BY 1"))
    got = answer(direct, removal())
    verdict(got == "DO", f"expected cleave to be removed, got {got}")
