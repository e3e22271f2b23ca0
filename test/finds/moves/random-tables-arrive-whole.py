#!/usr/bin/python3
"""Tables of every type, with odd keys, collations and generated columns, arrive whole or are blocked by `cleave check`. So do the indexes that
migrations make at each isolation level, under a snapshot from the move's last phase. The judges are one PostgreSQL and amcheck, and not `cleave verify`.

SEED draws the tables, writes and migrations. PLANT=row, value or index damages the new owner, and the script must then fail.
CONTROL=1 leaves the migrations out.
"""
import json
import os
import pathlib
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from movekit import begin, group, run, until
from psycopg.sql import Literal
from rig import CONTROL, answer, cluster, connect, plain, verdict
from values import BLOCKED, EXTENSIONS, INTERNAL, LITERALS, MISPRINTED, OWN_TYPES

SEED, PLANT, ROWS = int(os.environ.get("SEED", 1)), os.environ.get("PLANT"), 400
TYPES = """SELECT typname, typsend <> 0 AND typtype = 'b' AND typname !~ '^reg|vector$', typarray <> 0 FROM pg_type t
    WHERE typnamespace IN ('pg_catalog'::regnamespace, 'public'::regnamespace) AND typtype <> 'p' AND NOT EXISTS (SELECT FROM pg_type WHERE typarray = t.oid)
        AND (typtype <> 'c' OR typname IN ('pair', 'rule', 'page')) ORDER BY 1"""
FLIP_CASE = """translate(k::text COLLATE "C", 'kK', 'Kk')"""
KEYS = [  # the column, what its unique index has, its value in row n, and a change that leaves it equal or nearly so
    ("int", "k", "n", "-k"), ("numeric", "k", "n", "k * 1.0"), ("float8", "k DESC", "n / 7.0::float8", "-k"), ("citext", "k", "'k' || n", FLIP_CASE),
    ("text", "k COLLATE any_case", "'k' || n", FLIP_CASE), ("text COLLATE any_case", 'k COLLATE "C"', "'k' || n", FLIP_CASE),
    ("text COLLATE any_case", "k", "'k' || n", FLIP_CASE), ("varchar(20)", "k COLLATE by_number", "'k' || n", FLIP_CASE), ("text", "k bpchar_ops", "'k' || n", "k || ' '"),
    ("interval", "k", "n * interval '24:00'", "justify_hours(k)"), ("jsonb", "k", "to_jsonb(n)", "to_jsonb(k::numeric * 1.0)"),
    ("tsquery", "k", "('a & (b & k' || n || ')')::tsquery", "k && 'c'"), ("bytea", "n, k", "int4send(n)", "k || '\\x00'"), ("text", None, "'k' || n % 9", FLIP_CASE),
]
OPTIONS = {"k bpchar_ops": "WITH (deduplicate_items = off)"}  # or amcheck can fail it on one PostgreSQL too: experiments/limits/padded_keys_fail_amcheck.py
GENERATED = ["f::text", "md5(b::text)", "textin(float8out(f))", "quote_ident(s)", "(f * 2)::numeric::text", "upper(s)"]
SETTINGS = ["extra_float_digits = -5", "bytea_output = escape", "quote_all_identifiers = on", "DateStyle = 'SQL, DMY'", "TimeZone = 'Asia/Kolkata'",
            "IntervalStyle = sql_standard", "array_nulls = off", "xmloption = document"]
WRITES = ["UPDATE {t} SET k = {change}", "UPDATE {t} SET f = f + 1, s = s || 'x' WHERE n % 2 = {i} % 2", "DELETE FROM {t} WHERE n % 40 = {i} % 40"]
MIGRATIONS = ["CREATE UNIQUE INDEX {t}_{i} ON {t} (n, s)", "CREATE INDEX {t}_{i} ON {t} (s COLLATE by_number)", "ALTER TABLE {t} CLUSTER ON {t}_tag",
              "ALTER TABLE {t} ALTER tag TYPE varchar({i})", "ALTER TABLE {t} ADD CONSTRAINT {t}_{i} UNIQUE (tag, n)", "ALTER INDEX {t}_tag SET (fillfactor = 80)"]
LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
rng, serial, tables = random.Random(SEED), 100, {}


def both(sql: str) -> None:
    for side in (db, model):
        side.execute(sql, prepare=False)


def add_column(table: str, name: str, array: bool) -> None:
    kind, values = f'"{name}"', [f'{Literal(v).as_string(model)}::"{name}"' for v in LITERALS[name]]
    if array:
        kind, values = kind + "[]", [f"ARRAY[{v}]" if "vector" in name else f"ARRAY[{v}, NULL]" for v in values]
    column = f'"{name}{"[]" * array}"'
    tables[table]["columns"][column] = kind, f"CASE n % {len(values) + 1} " + " ".join(f"WHEN {i} THEN {v}" for i, v in enumerate(values)) + " END"


def create_tables() -> None:
    for i, (kind, index, value, change) in enumerate(KEYS):
        tables[f"g_{i}"] = {"key": kind, "index": index, "value": value, "change": change, "columns": {}}
    for name, _, has_array in types:
        if name not in INTERNAL:  # a type that has no values here fails the script
            for array in (False, True)[:1 + has_array]:
                add_column(rng.choice(list(tables)), name, array)
    for name, t in tables.items():
        both(f"""CREATE TABLE {name} (k {t["key"]} NOT NULL, n int NOT NULL, f float8, b bytea, s text, tag varchar(20),
                made text GENERATED ALWAYS AS ({rng.choice(GENERATED)}) STORED {"".join(f", {c} {kind}" for c, (kind, _) in t["columns"].items())});
            CREATE INDEX {name}_tag ON {name} (tag); {f"CREATE UNIQUE INDEX {name}_key ON {name} ({t['index']}) {OPTIONS.get(t['index'], '')}" if t["index"] else ""};
            INSERT INTO {name} SELECT {t["value"]}, n, n / 7.0::float8, 'abc', 's' || n, 't' || n FROM generate_series(1, {ROWS}) n""")
        fill(name, "true")


def fill(name: str, where: str) -> None:
    both(f"UPDATE {name} SET n = n {''.join(f', {c} = {value}' for c, (_, value) in tables[name]['columns'].items())} WHERE {where}")


def blocked_columns(name: str) -> list[tuple[str, str]]:
    findings = json.loads(c("check", name, "--to", "s1", "--json", check=False).stdout)["findings"]
    return sorted({tuple(f["subject"].split(".")[1:]) for f in findings if f["verdict"] == "blocks the move"})


def drop_blocked_columns() -> None:
    for table, column in blocked_columns("g"):
        name = column.strip('"')
        if name not in BLOCKED:
            verdict(False, f"check blocks the type {name}")
        both(f"ALTER TABLE {table} DROP {column}")
        del tables[table]["columns"][f'"{name}"']


def move_misprinted_values() -> None:
    for name, (value, probe) in MISPRINTED.items():
        if name in (t[0] for t in types):
            both(f"CREATE TABLE odd_{name} AS SELECT {Literal(value).as_string(model)}::{name} AS v")
            c("group", "create", name, "--owner", name, "--tables", f"odd_{name}")
            if not blocked_columns(name):
                step("move", name, "--to", "s1")
                step("flip", name)
            compare(name, f"SELECT {probe} FROM odd_{name}")


def draw_migration() -> str:
    global serial
    serial += 1
    return rng.choice(MIGRATIONS).format(t=rng.choice(list(tables)), i=serial)


def write() -> None:
    for name, t in tables.items():
        both("".join(f"SET LOCAL {s}; " for s in rng.sample(SETTINGS, 4)) + "; ".join(w.format(t=name, i=rng.randrange(40), change=t["change"]) for w in rng.sample(WRITES, 2)))


def take_snapshots() -> None:
    for level, migration in migrations.items():
        migration.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM versions")


def attempt(migration: psycopg.Connection, sql: str) -> str:
    try:
        migration.execute(sql)
        return "done"
    except psycopg.Error as error:
        print(" ", error.diag.message_primary, flush=True)
        # One PostgreSQL too fails so to alter the column of a constraint that is newer than the snapshot.
        return "ERROR 40001" if str(error).startswith("could not find tuple for constraint") else f"ERROR {error.sqlstate}"


def migrate() -> None:
    for level, migration in migrations.items():
        sql = "SELECT 1" if CONTROL else "; ".join(draw_migration() for _ in range(3))
        print(f"{level}: {sql}", flush=True)
        while (done := attempt(migration, sql + "; COMMIT")) == "ERROR 40001":
            migration.execute(f"ROLLBACK; BEGIN ISOLATION LEVEL {level}")
        if (done, level) == ("ERROR 0A000", "SERIALIZABLE"):  # which is not to be had in two stores
            migration.execute("ROLLBACK")
        elif done != "done":
            verdict(False, f"seed {SEED}: {sql} got {done}")
        else:
            model.execute(sql)


def compare(what: str, sql: str) -> None:
    expected, got = model.execute(sql, prepare=False).fetchall(), answer(db, sql)
    if got != expected:
        apart = next(((e, g) for rows in zip(expected, got) for e, g in zip(*rows) if e != g), (len(expected), len(got)))
        verdict(False, f"seed {SEED}, {what}: expected and got {apart}")


def judge(phase: str, store: str) -> None:
    owner = connect(c.primary(store)["dsn"])
    if PLANT == "index":
        owner.execute(upkeep := "UPDATE pg_index SET indisready = NOT indisready WHERE indexrelid = 'g_0_tag'::regclass")
        both("UPDATE g_0 SET tag = tag || 'x'")
        owner.execute(upkeep)
    elif PLANT:
        db.execute({"row": "DELETE FROM g_0 WHERE n = (SELECT min(n) FROM g_0)", "value": "UPDATE g_0 SET f = f * 1.0000000000000002"}[PLANT])
    sent = {f'"{name}"' for name, binary, _ in types if binary}
    for name, t in tables.items():
        columns = "".join(f", concat({column})" + f", substr(record_send(ROW({column})), 9)" * (column in sent) for column in t["columns"])
        compare(f"{name} {phase}", f"SELECT n, substr(record_send(ROW(k)), 9), f, b, s, tag, made {columns} FROM {name} ORDER BY n")
    indexes = "SELECT indexrelid::regclass::text, indisready AND indisvalid {} FROM pg_index WHERE indrelid::regclass::text LIKE 'g\\_%' ORDER BY 1"
    expected, got = answer(model, indexes.format("")), answer(owner, indexes.format("AND bt_index_check(indexrelid, true) IS NOT NULL"))
    if got != expected:
        verdict(False, f"seed {SEED}, {phase}: expected whole indexes, got {got if isinstance(got, str) else set(got) ^ set(expected)}")


def step(*argv: str) -> None:
    if not run(c, *argv):
        verdict(False, f"seed {SEED}: cleave {' '.join(argv)} failed")


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    db, model = connect(c.routers()[0]), connect(reference)
    migrations: dict[str, psycopg.Connection] = {level: connect(c.routers()[0]) for level in LEVELS}
    for extension, in model.execute("SELECT name FROM pg_available_extensions WHERE name = ANY (%s) ORDER BY 1", [EXTENSIONS]).fetchall():
        both(f"CREATE EXTENSION {extension}")
    both(OWN_TYPES)
    types = model.execute(TYPES).fetchall()
    db.execute("CREATE TABLE versions (n int); CREATE TABLE earlier (n int)")
    create_tables()
    c("group", "create", "g", "--owner", "g", "--tables", "g_*")
    drop_blocked_columns()
    c.split("earlier", "earlier", "s1")  # so that a snapshot is of both stores
    move_misprinted_values()

    take_snapshots()
    move = begin(c, "move", "g", "--to", "s1", "--rows-per-second", 100)
    assert until(lambda: group(c)["rows_copied"], 120)
    write()
    migrate()
    take_snapshots()
    step("throttle", "g", "0")
    move.kill()
    step("move", "g", "--to", "s1")
    for command, store in ("flip", "s1"), ("reverse", "shared"), ("flip", "s1"):
        migrate()
        write()
        take_snapshots()
        step(command, "g")
        judge(f"after {command}", store)
    verdict(True, f"seed {SEED}: {sum(len(t['columns']) for t in tables.values())} columns of {len(tables)} tables arrived whole")
