#!/usr/bin/python3
"""A first store that was restored from a backup is not mixed with the other stores of its old cluster file."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, restore, with_password
from rig import CONTROL, PORT, answer, connect, plain, verdict

ROUTER = f"postgres://app:pw@127.0.0.1:{PORT}/app"

with plain() as database, adopted() as c:
    with connect(database) as direct:
        direct.execute("CREATE TABLE loans (id serial PRIMARY KEY, what text); INSERT INTO loans (what) VALUES ('in the backup')")
    url = with_password(database)
    c.init(url, "lending")
    assert c.run()
    groups, script = c.dir.parent / "groups.yaml", c.dir.parent / "backup.sql"
    groups.write_text("version: 1\ngroups:\n  - name: loans\n    owner: lending\n    tables: [loans]\n")
    c("group", "apply", groups)
    c("move", "loans", "--to", "lending")
    c("flip", "loans")
    c("finish", "loans", "--yes")
    c("backup", script)
    c.stop()

    with connect(database.removesuffix("app") + "postgres") as admin:
        admin.execute("DROP DATABASE app WITH (FORCE)")
        admin.execute("CREATE DATABASE app")
    assert restore(database, script).returncode == 0
    if CONTROL:  # a new cluster file and new stores, as the runbook asks
        c.dir.rename(c.dir.with_name("old"))
        c.dir.mkdir()
        c.init(url, "lending")
    if not c.run(seconds=30):
        verdict(not CONTROL, "cleave refused the restored database: " + c("status", check=False).stdout[-300:])

    ours = connect(ROUTER)
    confirmed = [answer(ours, "INSERT INTO loans (what) VALUES ('after the restore') RETURNING id") for _ in range(3)]
    expected = answer(ours, "SELECT * FROM loans ORDER BY id")
    applied = c("group", "apply", groups, check=False)
    print("confirmed", confirmed, "; group apply: exit", applied.returncode, applied.stderr.strip())
    print("status --check: exit", c("status", "--check", check=False).returncode, [(g["store"], g["phase"]) for g in c.status()["groups"]])
    got = answer(ours, "SELECT * FROM loans ORDER BY id")
    print("the next id:", answer(ours, "INSERT INTO loans (what) VALUES ('later') RETURNING id"))
    c("backup", script, check=False)
    print("the next backup has", script.read_text().count("after the restore"), "of the 3 rows")
    verdict(got == expected, f"expected {expected}, got {got}")
