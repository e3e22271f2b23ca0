#!/usr/bin/python3
"""Whatever changes a copy, at whichever step of a move, the new owner has the rows that the clients were told of.

The mover is paused at every crash point of a move, a copy, a verification and a flip, and one router at those of a migration. Each pause
brings a migration, a reload, a repair or a dropped outbox, and some migrations commit only at the next.
Writers keep their own record, against which the rows are compared after each command.
SEED chooses what happens where, and ROUNDS is the number of flips and reversals. CONTROL=1 leaves out all but the pauses.
"""
import concurrent.futures
import os
import pathlib
import random
import signal
import sys
import tempfile
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import psycopg
from common import run
from rig import CONTROL, cluster, connect, send, verdict

SEED, ROUNDS = os.environ.get("SEED", "1"), int(os.environ.get("ROUNDS", 2))
TABLES, KEYS = ["keyed", "bare", "parted"], 200
SCHEMA = f"""CREATE TABLE notes (k int); CREATE TABLE lookup (k int PRIMARY KEY, n int); CREATE UNIQUE INDEX lookup_once ON lookup (k, n);
    CREATE TABLE keyed (k int PRIMARY KEY, n int, spare int DEFAULT 0, UNIQUE (k, n)); CREATE TABLE bare (LIKE keyed INCLUDING DEFAULTS);
    CREATE TABLE parted (LIKE keyed INCLUDING ALL) PARTITION BY RANGE (k); CREATE TABLE parted_0 PARTITION OF parted FOR VALUES FROM (0) TO ({KEYS});
    """ + "".join(f"INSERT INTO {t} (k, n) SELECT k, 0 FROM generate_series(0, {KEYS - 1}) k;" for t in [*TABLES, "lookup"])
SETTING_UP = [f"move.{step}" for step in ("seeded", "cleared", "guarded", "mirrored", "paired", "compared", "captured")]
COPYING = ["backfill.chunk-snapshot", "backfill.chunk-read", "backfill.rows-copied", "backfill.indexed", "relay.piece", "relay.applied",
           "verify.snapshots-taken", "ddl.caught-up", "commit.prepared", "commit.decided"]
FLIPPING = [f"flip.{step}" for step in ("check", "measure", "hold", "await", "fence", "drain", "hand-over", "take-over")] + ["rescue.handed", "rescue.declined"]
EMPTIES_COPY = """DO $$ BEGIN EXECUTE 'ALTER TABLE notes ADD IF NOT EXISTS author text';
    EXECUTE 'CREATE UNIQUE INDEX IF NOT EXISTS lookup_once ON lookup (k, n)'; END $$"""
REWRITES = "ALTER TABLE {t} ALTER spare TYPE bigint USING spare + 1"
RELOADS = f"TRUNCATE lookup; INSERT INTO lookup SELECT k, {{n}} FROM generate_series(0, {KEYS - 1}) k"
EVENTS = [
    EMPTIES_COPY, REWRITES, RELOADS, "repair", "drop the outbox", "ALTER TABLE {t} ADD CHECK (n >= 0)", "VACUUM FULL {t}",
    "ALTER TABLE {t} ADD c{n} tsquery DEFAULT 'a | b'", "ALTER TABLE {t} ADD c{n} timestamptz DEFAULT now()", "ALTER TABLE {t} ADD c{n} float8 DEFAULT random()",
    "ALTER TABLE {t} ADD c{n} int; UPDATE {t} SET c{n} = 1; ALTER TABLE {t} ALTER c{n} SET NOT NULL, ALTER c{n} SET DEFAULT 1",
    "ALTER TABLE {t} RENAME spare TO c{n}; ALTER TABLE {t} ADD spare int DEFAULT 0, DROP c{n}", "CREATE UNIQUE INDEX i{n} ON {t} (n, k)",
    "CREATE INDEX CONCURRENTLY i{n} ON keyed (n)",  # two that overlap would choose one name
    "CREATE TABLE parted_{n} PARTITION OF parted FOR VALUES FROM ({n}) TO ({n} + 1)",
]
NOT_APPLIED = {"40001", "40P01", "0A000"}
record = {t: dict.fromkeys(range(KEYS), 0) for t in [*TABLES, "lookup"]}
turns = {t: threading.Lock() for t in record}
stop, writes = threading.Event(), []


def applied(conn: psycopg.Connection, sql: str) -> bool:
    try:
        conn.execute(sql, prepare=False)
        return True
    except psycopg.Error as error:
        commits_by_itself = sql.startswith(("CREATE INDEX CONCURRENTLY", "VACUUM"))  # it changes no row, and its paused router may be taken for lost
        if error.sqlstate not in NOT_APPLIED and not (commits_by_itself and error.sqlstate == "08007"):
            raise
        return False


def write(table: str) -> None:
    rng, rows = random.Random(SEED + table), record[table]
    with connect(writers_router) as conn:
        while not stop.wait(0.02):
            k, n = rng.randrange(KEYS), rng.randrange(5, 1000) if rng.random() < 0.8 else None
            sql = f"DELETE FROM {table} WHERE k = {k}" if n is None else f"UPDATE {table} SET n = {n} WHERE k = {k}" if k in rows else f"INSERT INTO {table} (k, n) VALUES ({k}, {n})"
            with turns[table]:
                if applied(conn, sql):
                    writes.append(sql)
                    rows[k] = n
                    if n is None:
                        del rows[k]


def bring_about(event: str, table: str, n: int, until: threading.Event | None = None) -> None:
    if event == "repair":
        c("verify", "g", "--repair", check=False)
    elif event == "drop the outbox":
        for dsn in stores.values():
            with as_relay(dsn) as conn:
                try:
                    conn.execute("SET cleave.outbox_cap = 1; SELECT cleave.shed_outbox(group_id, true) FROM cleave.captures WHERE cleave.epoch(group_id) > 0")
                except psycopg.Error as error:
                    assert error.sqlstate == "CL001", error
    elif event == RELOADS:
        with connect(migrations_router) as conn, turns["lookup"]:
            if applied(conn, event.format(n=n)):
                record["lookup"] = dict.fromkeys(range(KEYS), n)
    else:
        with connect(migrations_router) as conn:
            if until is None or "CONCURRENTLY" in event or "VACUUM" in event:
                applied(conn, event.format(t=table, n=n))
            elif applied(conn, "BEGIN; " + event.format(t=table, n=n)):
                until.wait(3)
                applied(conn, "COMMIT")


def as_relay(dsn: str) -> psycopg.Connection:
    return connect(dsn, options="-c cleave.relay=on -c session_replication_role=replica")


def play(name: str, points: list[str], *argv: str, chosen: dict[str, str] = {}, first: str = "SELECT") -> None:
    for point in points:
        (armed / point).write_text("pause")
    command = pool.submit(lambda: bring_about(first, "keyed", 0) or run(c, *argv, timeout=300))
    pending, next_pause = [command], threading.Event()
    while not all(task.done() for task in pending) or any(armed.iterdir()):
        for point in points if command.done() else []:
            (armed / point).unlink(missing_ok=True)
        for hit in armed.glob("*.*.*"):
            rng = random.Random(f"{SEED} {name} {hit.stem}")
            event, table, n = "SELECT" if CONTROL else chosen.get(hit.stem) or rng.choice(EVENTS), rng.choice(TABLES), rng.randrange(KEYS, 10**9)
            print(f"{name}, at {hit.stem}: {event.format(t=table, n=n)}", flush=True)
            c.paused.append(int(hit.suffix[1:]))
            next_pause.set()
            next_pause = threading.Event()
            pending.append(pool.submit(bring_about, event, table, n, next_pause if chosen or rng.random() < 0.3 else None))
            concurrent.futures.wait(pending[-1:], 1 if chosen else rng.choice([0.2, 1]))
            while pathlib.Path(f"/proc/{c.paused[-1]}/stat").read_text().rpartition(")")[2].split()[0] != "T":
                stop.wait(0.001)
            send([c.paused.pop()], signal.SIGCONT)
            reached.add(hit.stem)
            hit.unlink()
        stop.wait(0.002)
    for task in pending + [writer for writer in writers if writer.done()]:
        task.result()
    with connect(writers_router) as conn:
        for table in record:
            with turns[table]:
                got, expected = conn.execute(f"SELECT k, n FROM {table} ORDER BY k").fetchall(), sorted(record[table].items())
            if got != expected:
                verdict(False, f"seed {SEED}, {name}: {table} has {len(got)} rows for {len(expected)}, and differs in {sorted(set(got) ^ set(expected))[:6]}")
    if not command.result():
        verdict(False, f"seed {SEED}, {name}: the command failed")


with tempfile.TemporaryDirectory() as folder, concurrent.futures.ThreadPoolExecutor(40) as pool:
    armed, reached = pathlib.Path(folder), set()
    armed.chmod(0o777)
    os.environ["CLEAVE_CRASHPOINTS"] = folder
    with cluster("shared,s1", nodes=1, routers=2) as c:
        writers_router, migrations_router = c.routers()
        stores = {name: c.primary(name)["dsn"] for name in ("shared", "s1")}
        connect(writers_router).execute(SCHEMA)
        c("group", "create", "g", "--owner", "g", "--tables", ",".join(record))
        writers = [pool.submit(write, table) for table in TABLES]
        try:
            play("the move", SETTING_UP + COPYING, "move", "g", "--to", "s1")
            as_relay(stores["s1"]).execute("DELETE FROM keyed WHERE k % 7 = 0; UPDATE bare SET n = 1 WHERE k % 7 = 0")
            play("the repair", COPYING, "verify", "g", "--repair")
            for turn in range(ROUNDS):
                play(f"turn {turn}", COPYING + FLIPPING, ["flip", "reverse"][turn % 2], "g", "--force", first=REWRITES)
            c("flip", "g", "--force")
            for point in "flip.drain", "flip.hand-over":
                play(f"a commit after {point}", ["flip.measure", point], "reverse", "g", chosen={"flip.measure": EMPTIES_COPY, point: "SELECT"})
                c("flip", "g", "--force")
            play("the end", ["move.ending", "move.unpaired", "move.released", "move.emptied"], "finish", "g", "--yes")
        finally:
            stop.set()
        missed = set(SETTING_UP + COPYING[:7] + FLIPPING[:7]) - reached
        verdict(not missed, f"seed {SEED}: {len(writes)} writes are all there, after pauses at {len(reached)} points; missed: {missed or 'none'}")
