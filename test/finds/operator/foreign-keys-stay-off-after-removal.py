#!/usr/bin/python3
"""The runbook's SQL does not remove cleave while an aborted move has yet to restore its foreign keys."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, removal, with_password
from rig import CONTROL, PORT, answer, connect, plain, verdict

with plain() as database, adopted() as c:
    direct = connect(database)
    direct.execute("""CREATE TABLE members (id int PRIMARY KEY); INSERT INTO members VALUES (1), (2);
        CREATE TABLE loans (id int PRIMARY KEY, member int NOT NULL REFERENCES members); INSERT INTO loans VALUES (1, 1)""")
    direct.close()
    c.init(with_password(database), "lending")
    assert c.run()
    c("group", "create", "loans", "--owner", "lending", "--tables", "loans")
    c("move", "loans", "--to", "lending")
    slow = connect(f"postgres://app:pw@127.0.0.1:{PORT}/app")
    if not CONTROL:
        slow.execute("BEGIN; INSERT INTO loans VALUES (2, 2)")
    abort = c("abort", "loans")
    print("abort:", abort.stdout.strip())
    status = c("status", "--check", check=False)
    print("status --check: exit", status.returncode, [g["phase"] for g in c.status()["groups"]], c.status()["warnings"])
    c.stop()
    direct = connect(database)
    if answer(direct, removal()) != "DO":
        verdict(not CONTROL, "the removal was refused")
    got = [answer(direct, "INSERT INTO loans VALUES (3, 999)"), answer(direct, "DELETE FROM members WHERE id = 1")]
    verdict(got == ["ERROR 23503"] * 2, f"expected 23503 for an orphan and for deleting a parent; got {got}")
