#!/usr/bin/python3
"""The functions that read a slot, for which a store of several nodes has stand-ins, take the same privileges as PostgreSQL's. A view of one is seeded and dumped
by its own name, and stays once cleave's edits are undone. With no such view, those leave nothing."""
import subprocess

from feedkit import logical, until
from rig import PG_BIN, answer, connect, verdict

STAND_INS = "SELECT count(*) FROM pg_proc WHERE oid >= 16384 AND proname ~ 'pg_logical_slot|await_standbys'"
INSERTS = "SELECT count(*) FROM changes WHERE data ^@ 'table public.t: INSERT'"


def released(sql: str) -> object:
    with direct.transaction(force_rollback=True):
        direct.execute("SELECT cleave.release_built_ins()")
        return answer(direct, sql)


with logical("shared,s1") as c:
    app, direct = connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
    assert until(lambda: answer(direct, STAND_INS) == [(5,)])
    left = released(STAND_INS)
    app.execute("""CREATE TABLE t (n int); CREATE TABLE other (n int); CREATE ROLE clerk; CREATE ROLE reader REPLICATION;
        CREATE VIEW changes AS SELECT data FROM pg_logical_slot_peek_changes('s', NULL, NULL); GRANT SELECT ON changes TO PUBLIC""")
    dump = subprocess.run([f"{PG_BIN}/pg_dump", "-s", "-N", "cleave", c.primary("shared")["dsn"]], capture_output=True, text=True, check=True).stdout
    c.split("g", "other", "s1")
    app.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    app.execute("INSERT INTO t VALUES (1)")
    by_role = [answer(app, f"SET ROLE {role}") and answer(app, INSERTS) for role in ("clerk", "reader")]
    got = left, by_role, "cleave_pg_logical" in dump, "pg_logical_slot_peek_changes" in dump, released("SELECT count(*) > 0 FROM pg_get_viewdef('public.changes')"), c.status()["warnings"]
    expected = [(0,)], ["ERROR 42501", [(1,)]], False, True, [(True,)], []
    verdict(got == expected, f"expected {expected}, got {got}")
