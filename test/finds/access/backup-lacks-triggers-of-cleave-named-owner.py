#!/usr/bin/python3
"""A table keeps its triggers in a backup and in a seeded store, although its owner's name begins with cleave_."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

OWNER = "shop_app" if CONTROL else "cleave_app"

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"CREATE ROLE {OWNER} LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO {OWNER}")
    everywhere(sides, """
        CREATE TABLE ledger (id int PRIMARY KEY);
        INSERT INTO ledger VALUES (1), (2);
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the ledger only grows'; END $$;
        CREATE TRIGGER only_grows BEFORE DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION refuse()""", OWNER)
    backup = c.dir.parent / "backup.sql"
    c("backup", backup)
    in_backup = "CREATE TRIGGER only_grows" in backup.read_text()
    c("group", "create", "ledger", "--owner", "books", "--tables", "ledger")
    for command in (["move", "ledger", "--to", "s1"], ["flip", "ledger"]):
        if (done := c(*command, check=False)).returncode:
            print("  refused:", done.stderr.strip())
            break

    got, expected = (outcome(dsn, OWNER, "DELETE FROM ledger") for dsn in sides)
    verdict(got == expected and in_backup, f"expected {expected} and the trigger in the backup, got {got} and in the backup: {in_backup}")
