#!/usr/bin/python3
"""Random schema changes and writes in each phase of a move give one PostgreSQL's answers and rows, or 0A000, and block no step of the move.

SEED chooses them, and ROUNDS is how many each phase gets. Half of the changes share a transaction with writes, which the relay so meets
under another schema than they were made in. CONTROL=1 leaves the schema changes out.
"""
import os
import pathlib
import random
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from common import group, run, until
from rig import CLEAVE, CONTROL, cluster, connect, plain, verdict

SEED, ROUNDS = int(os.environ.get("SEED", 2)), int(os.environ.get("ROUNDS", 10))
TABLES = ["g_keyed", "g_bare", "g_twin", "g_parted"]
COLUMNS = "k int NOT NULL, v numeric(8, 2), s varchar(20), twice int GENERATED ALWAYS AS (twice(k)) STORED"
SCHEMA = f"""CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE RETURN n * 2; CREATE SEQUENCE g_keys START 1000;
    CREATE TABLE g_keyed ({COLUMNS}, PRIMARY KEY (k)); CREATE TABLE g_bare ({COLUMNS}); CREATE TABLE g_twin ({COLUMNS});
    CREATE TABLE g_parted ({COLUMNS}) PARTITION BY RANGE (k); CREATE TABLE g_parted_rest PARTITION OF g_parted DEFAULT;
    CREATE UNIQUE INDEX g_keyed_s ON g_keyed (s); CREATE INDEX g_parted_s ON g_parted (s); CREATE INDEX g_bare_k ON g_bare (k);
    CREATE FUNCTION found_by_index() RETURNS bigint LANGUAGE sql SET enable_seqscan = off SET jit = off
    AS $$ SELECT count(*) FROM generate_series(1, 900) n WHERE EXISTS (SELECT FROM g_keyed WHERE s = 's' || n OFFSET 0) $$;
    """ + "".join(f"INSERT INTO {t} (k, v, s) SELECT n, n / 7.0, 's' || n FROM generate_series(1, 900) n;" for t in TABLES)
WRITES = [
    "INSERT INTO {t} (k, v, s) VALUES (nextval('g_keys'), {n}.25, 'n{n}')", "UPDATE {t} SET v = v + 1.5 WHERE k % 50 = {n} % 50",
    "DELETE FROM {t} WHERE k % 200 = {n} % 200", "UPDATE {t} SET k = -k WHERE k = {n} % 900",
]
CHANGES = [
    "ALTER TABLE {t} ADD {column} text DEFAULT 'd{n}'", "ALTER TABLE {t} DROP IF EXISTS {column}", "ALTER TABLE {t} RENAME {column} TO was_{n}",
    "ALTER TABLE {t} ALTER v TYPE {number}", "ALTER TABLE {t} ALTER s TYPE varchar({width})", "ALTER TABLE {t} ALTER twice DROP EXPRESSION IF EXISTS",
    "CREATE OR REPLACE FUNCTION twice(n int) RETURNS int IMMUTABLE RETURN n * 2 + {n}", "ALTER TABLE {t} ADD CHECK (k <> {n} % 900 OR v IS NULL) NOT VALID",
    "CREATE INDEX ON {t} (v)", "CREATE UNIQUE INDEX {t}_once ON {t} (k)", "DROP INDEX IF EXISTS {t}_once", "REINDEX TABLE g_keyed",
    "CLUSTER g_keyed USING g_keyed_pkey", "CLUSTER g_bare_k ON g_bare", "ALTER SEQUENCE g_keys RESTART {n}000",
    "ALTER TABLE g_bare RENAME TO g_spare; ALTER TABLE g_twin RENAME TO g_bare; ALTER TABLE g_spare RENAME TO g_twin",
    "CREATE TABLE g_parted_{n} (LIKE g_parted INCLUDING GENERATED); ALTER TABLE g_parted ATTACH PARTITION g_parted_{n} FOR VALUES FROM ({n}000) TO ({n}500)",
    "TRUNCATE {t}; INSERT INTO {t} (k, v, s) SELECT n, {n}, 't' || n FROM generate_series(1, 300) n",
]
rng, serial, wrong = random.Random(SEED), 10, []


def draw(forms: list[str], table: str) -> str:
    global serial
    serial += 1
    return rng.choice(forms).format(t=table, n=serial, width=20 + serial, column=rng.choice(['"begin"', '"Odd ""name"', "extra"]),
                                    number=rng.choice(["numeric(8, 1)", "numeric(10, 3)", "int", "float8"]))


def outcome(conn: psycopg.Connection, sql: str) -> object:
    try:
        cursor = conn.execute(sql, prepare=False)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"


def compare(sql: str, may_refuse: bool = False) -> None:
    got = outcome(db, sql)
    if may_refuse and got == "ERROR 0A000":
        return
    if got != (expected := outcome(model, sql)):
        wrong.append(f"{sql}: expected {str(expected)[:200]}, got {str(got)[:200]}")


def play(phase: str) -> None:
    for _ in range(ROUNDS):
        table = rng.choice(TABLES)
        change, write = "SELECT 1" if CONTROL else draw(CHANGES, table), draw(WRITES[1:], table)
        script = f"{write}; {change}" if rng.random() < 0.5 else change
        print(f"{phase}: {script}", flush=True)
        compare(script, may_refuse=True)
        compare(draw(WRITES, table))
    check(phase)


def check(phase: str) -> None:
    for table in TABLES:
        compare(f"SELECT count(*), md5(string_agg(t::text, ' ' ORDER BY t::text)) FROM {table} t")
    compare("SELECT found_by_index()")
    compare("SELECT nextval('g_keys')")
    if wrong:
        verdict(False, f"seed {SEED}, {phase}: {wrong[:3]}")


def step(*argv: str) -> None:
    if not run(c, *argv, timeout=60):
        verdict(False, f"seed {SEED}: cleave {' '.join(argv)} failed")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    db, model = connect(c.routers()[0]), connect(reference)
    for side in (db, model):
        side.execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "g_*,g_keys")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1", "--rows-per-second", "100"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert until(lambda: group(c, "g")["phase"] not in ("declared", "preparing"), 60)
    play("copying")
    step("throttle", "g", "0")
    move.kill()
    step("move", "g", "--to", "s1")
    for phase, command in ("following", "flip"), ("flipped", "reverse"), ("reversed", "flip"):
        play(phase)
        step(command, "g")
        check(f"after {command}")
    step("finish", "g", "--yes")
    play("finished")
    step("reconcile")
    verdict(True, f"seed {SEED} gave PostgreSQL's answers in each phase")
