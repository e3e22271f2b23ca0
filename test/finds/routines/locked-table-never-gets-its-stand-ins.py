#!/usr/bin/python3
# Expected to fail.
"""A job that reloads a table (BEGIN; TRUNCATE or LOCK; INSERT; COMMIT) gets 40001 after 2 s on every try, with no other client, if the table's
trigger spans stores. That lasts until some other transaction writes the table. `check` passes it. CONTROL=1 sends one plain INSERT first.

Breaks W2, W7 and B3. Cause: QueueHanding in internal/router/state/handing.go has cleave.stand_in_for_triggers run on another connection,
where its SHARE UPDATE EXCLUSIVE lock waits for the very transaction that it serves.
"""
from pair import pair
from rig import CONTROL, answer

TRIES = 3
SCHEMA = "CREATE TABLE log (entry text); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.sku); RETURN NULL; END $$;"
JOBS = {"a_prices": "TRUNCATE a_prices", "a_rates": "LOCK a_rates IN SHARE ROW EXCLUSIVE MODE"}
for name in JOBS:
    SCHEMA += f"CREATE TABLE {name} (sku int); CREATE TRIGGER audit AFTER INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION audit();"

with pair(SCHEMA, s2="") as p:
    for name, opening in JOBS.items():
        if CONTROL:
            p.both(f"INSERT INTO {name} VALUES (0)")
        for _ in range(TRIES):
            answers = [answer(p.ours, sql) for sql in ("BEGIN", opening, f"INSERT INTO {name} VALUES (1)", "COMMIT")]
            if answers[-1] == "COMMIT":
                break
        p.judge(f"{opening}, in {TRIES} tries", ["INSERT 0 1", "COMMIT"], answers[2:])
    p.finish()
