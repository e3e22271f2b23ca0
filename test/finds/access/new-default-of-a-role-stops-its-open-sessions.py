#!/usr/bin/python3
"""After `ALTER ROLE loader SET session_replication_role = replica`, or its RESET, each open session of that role gets 42501 for every statement,
once a new one has logged in. On one PostgreSQL they keep the value of their login. Nothing needs to have moved. The control alters work_mem.

Promise: a statement gives one PostgreSQL's answer.
Cause: NoteDefaults (router/settings/defaults.go) makes the old default a setting of the session's own, and a pooled connection is given that
as the login, which may not set it.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

NAME, VALUE = ("work_mem", "9MB") if CONTROL else ("session_replication_role", "replica")
LOADER, SHOW = {"user": "loader", "password": "secret"}, f"SELECT current_setting('{NAME}')"


def play(dsn: str) -> list[object]:
    admin, answers = connect(dsn), []
    admin.execute("CREATE TABLE notes (id int); CREATE ROLE loader LOGIN PASSWORD 'secret'; GRANT ALL ON notes TO loader")
    for change in (f"SET {NAME} = '{VALUE}'", f"RESET {NAME}"):
        with connect(dsn, **LOADER) as old:
            before, deadline = old.execute(SHOW).fetchall(), time.monotonic() + 30
            admin.execute(f"ALTER ROLE loader {change}")
            while answer(connect(dsn, **LOADER), SHOW) == before:
                assert time.monotonic() < deadline, "no new session has had the new default"
                time.sleep(0.2)
            answers += [answer(old, sql) for sql in ("INSERT INTO notes VALUES (1)", SHOW, "SELECT 1", "DISCARD ALL", SHOW)]
    return answers


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    expected, got = play(reference), play(c.routers()[0])
    verdict(got == expected, f"expected {expected}, got {got}")
