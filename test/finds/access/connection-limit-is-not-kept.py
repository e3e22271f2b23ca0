#!/usr/bin/python3
"""CONNECTION LIMIT counts a role's sessions, and not the connections that routers keep for it.

The control gives the roles no limit.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import time

import psycopg
from roles import PASSWORD, everywhere, login, outcome
from rig import CONTROL, cluster, plain, verdict


def open_at_once(dsn: str, tries: int) -> int:
    sessions = []
    for _ in range(tries):
        try:
            sessions.append(login(dsn, "report"))
            sessions[-1].execute("SELECT 1")
        except psycopg.OperationalError:
            pass
    return len(sessions)


def one_after_another(dsns: list[str]) -> list[object]:
    answers = []
    for dsn in dsns:
        answers.append(outcome(dsn, "nightly", "SELECT 1"))
        time.sleep(1)
    return answers


with cluster("shared,s1", nodes=1) as c, plain() as reference:
    routers = c.routers()
    everywhere([routers[0], reference], f"""
        CREATE ROLE report LOGIN PASSWORD '{PASSWORD}' CONNECTION LIMIT {-1 if CONTROL else 2};
        CREATE ROLE nightly LOGIN PASSWORD '{PASSWORD}' CONNECTION LIMIT {-1 if CONTROL else 1}""")
    got = open_at_once(routers[0], 6), one_after_another(routers)
    expected = open_at_once(reference, 6), one_after_another([reference] * 2)
    verdict(got == expected, f"(sessions at once, two sessions in turn): expected {expected}, got {got}")
