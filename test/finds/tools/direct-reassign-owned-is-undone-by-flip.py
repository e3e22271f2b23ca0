#!/usr/bin/python3
"""REASSIGN OWNED on a direct connection fires no event trigger. A flip and a backup are refused all the same, until the stores agree.
Otherwise a SECURITY DEFINER function would run as its former owner again. CONTROL=1 sends it through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    def reassign(role: str, store: str) -> None:
        with connect(c.routers()[0] if CONTROL else c.primary(store)["dsn"]) as admin:
            admin.execute(f"REASSIGN OWNED BY {role} TO reports")

    def refuses(about: str, *command: object) -> bool:
        done = c(*command, check=False)
        return done.returncode != 0 and f"{about} differs" in done.stderr

    db.execute("""CREATE ROLE contractor SUPERUSER; CREATE ROLE intern; CREATE ROLE reports;
        CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1);
        CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.salaries';
        CREATE VIEW paid AS TABLE salaries; ALTER FUNCTION peek OWNER TO contractor; ALTER VIEW paid OWNER TO intern""")
    c("group", "create", "g", "--owner", "g", "--tables", "salaries")
    c("move", "g", "--to", "s1")
    reassign("contractor", "shared")
    refused = [refuses("public.peek()", "flip", "g")]
    reassign("contractor", "s1")
    c("flip", "g", check=not CONTROL)
    after = answer(db, "SELECT peek()")
    reassign("intern", "s1")
    refused += [refuses("public.paid", "backup", c.dir / "backup.sql"), refuses("public.paid", "reverse", "g")]
    verdict(after == "ERROR 42501" and refused == [not CONTROL] * 3, f"flip, backup and reverse refused: {refused}; the function gives {after}")
