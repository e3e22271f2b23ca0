#!/usr/bin/python3
"""Random transactions change settings, for good or locally, by statements and functions in three stores. Each leaves PostgreSQL's values and sources,
unless the router says that it cannot tell. SEED and ROUNDS choose others. Breaks E1 and T1.
"""
import os
import random

from pair import REFUSED, pair
from rig import answer, verdict

VALUES = {"role": ["none", "tenant"], "work_mem": ["4MB", "5MB", "6MB"], "app.tenant": ["", "x", "y"]}
SCHEMA = """CREATE TABLE near AS SELECT 1 n; CREATE TABLE a_t AS SELECT 1 n; CREATE TABLE b_t AS SELECT 1 n; CREATE ROLE tenant; GRANT ALL ON near, a_t, b_t TO tenant;
    CREATE FUNCTION run(s text) RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE s; RETURN 1; END$$;""" + "".join(
    f"""CREATE FUNCTION "{name} {local}"(v text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN set_config('{name}', v, {local}); END$$;"""
    for name in VALUES for local in (True, False))
SHOWN = "SELECT current_user, current_setting('work_mem'), coalesce(current_setting('app.tenant', true), '')"
SOURCE = "SELECT source FROM pg_settings WHERE name = 'work_mem'"
ROUNDS = int(os.environ.get("ROUNDS", "150"))
draw = random.Random(int(os.environ.get("SEED", "1")))


def change(name: str) -> str:
    value, local, table = draw.choice(VALUES[name]), draw.choice((True, False)), draw.choice(("near", "a_t", "b_t"))
    plain = draw.choice([f"SET {'LOCAL' * local} {name} = '{value}'"] * 3 + [f"RESET {name}"])
    calls = [f"run($${plain}$$)", f"set_config('{name}', '{value}', {local})", f""""{name} {local}"('{value}')""", "run('SELECT')"]
    return draw.choice([plain] + [f"SELECT {call} FROM {table}" for call in calls])


with pair(SCHEMA) as p:
    untold = 0
    for n in range(ROUNDS):
        if n % 3 == 0 or p.ours.closed:
            (p.ours, p.theirs), history = p.connect(), []
        name = draw.choice(list(VALUES))
        for sql in ["BEGIN", *(change(name) for _ in range(draw.randint(1, 4))), SHOWN, "COMMIT", SHOWN, SOURCE]:
            history.append(sql)
            got, expected = answer(p.ours, sql), answer(p.theirs, sql)
            if got == REFUSED and sql == SOURCE or p.ours.closed and "COMMIT" in history[-2:]:
                untold += 1
                break
            if got != expected:
                verdict(False, f"expected {expected}, got {got}, after {history}")
    verdict(untold < ROUNDS / 10, f"the router could not tell after {untold} of {ROUNDS} transactions")
