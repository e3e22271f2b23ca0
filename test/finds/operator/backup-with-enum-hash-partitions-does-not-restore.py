#!/usr/bin/python3
"""A backup restores a table that is partitioned by the hash of an enum."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""
CREATE TYPE region AS ENUM ('north', 'south', 'east', 'west', 'centre', 'coast', 'islands', 'abroad');
CREATE TABLE visits (id int, region region) PARTITION BY HASH ({"id" if CONTROL else "region"});
CREATE TABLE visits_0 PARTITION OF visits FOR VALUES WITH (MODULUS 3, REMAINDER 0);
CREATE TABLE visits_1 PARTITION OF visits FOR VALUES WITH (MODULUS 3, REMAINDER 1);
CREATE TABLE visits_2 PARTITION OF visits FOR VALUES WITH (MODULUS 3, REMAINDER 2);
INSERT INTO visits SELECT i, r FROM generate_series(1, 10) i, unnest(enum_range(NULL::region)) r;
"""

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute(SCHEMA)
    script = c.dir.parent / "backup.sql"
    backup = c("backup", script, check=False)
    print(backup.stdout.strip(), backup.stderr.strip())
    if backup.returncode:
        verdict(not CONTROL, "the backup was refused")
    done = restore(target, script)
    print("restore: exit", done.returncode, done.stderr.strip())
    expected, got = (answer(conn, "SELECT count(*) FROM visits") for conn in (ours, connect(target)))
    verdict(done.returncode == 0 and got == expected, f"expected {expected} rows, got {got}, and exit {done.returncode} from the restore")
