#!/usr/bin/python3
"""A busy sequence's ids are shown with no wait for the standbys, and a failover still gives none again: not to a direct client that was
logged in to the next primary, not beside a prepared ALTER SEQUENCE, and not after a setval or a flip and its reversal. It undoes no RESTART or setval.
CONTROL=1 lets the log reach the standbys.
"""
import contextlib
import pathlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, having_title, send, verdict

OPTIONS = {"plain": "", "falling": "(INCREMENT -1)", "cycling": "(CYCLE)", "short": "(MAXVALUE 12000)", "restarted": "", "altered": "", "flipped": ""}


def draw(conn: psycopg.Connection, table: str, rows: int = 1) -> int:
    """How far the last of some new ids is from 0."""
    return abs(conn.execute(f"INSERT INTO {table} (n) SELECT generate_series(1, {rows}) RETURNING id").fetchall()[-1][0])


def bounded() -> set[str]:
    with connect(c.primary("shared")["dsn"]) as store:
        return {name.removesuffix("_id_seq") for name, in store.execute("SELECT sequence::regclass::text FROM cleave.bounds")}


def rush(*tables: str) -> None:
    """Two statements of one transaction give the pace. Only a machine that stalls between them needs more."""
    for table in tables:
        for _ in range(5):
            with app.transaction():
                draw(app, table, 1000), draw(app, table, 1000)
            if table in {"cycling", "short"} | bounded():
                break


def fail_over(*tables: str, rows: int = 40) -> dict[str, int]:
    """Returns the ids that open transactions are shown while the log does not reach the standbys."""
    name = c.primary("shared")["name"]
    conns, pids = {table: connect(dsn) for table in tables}, c.pids(name)
    for table, conn in conns.items():
        conn.execute(f"BEGIN; SELECT FROM {table} LIMIT 1")
    if not CONTROL:
        c.paused = having_title(pids, "walsender")
        send(c.paused, signal.SIGSTOP)
    work = {table: pool.submit(draw, conn, table, rows) for table, conn in conns.items()}
    wait(work.values(), 0.4)
    time.sleep(CONTROL)
    send(pids, signal.SIGKILL)
    c.paused = []
    shown = {table: job.result() for table, job in work.items() if not job.exception()}
    c("dev", "stop", name, "--dir", c.dir)
    c.start(name)
    while c("status", "--check-members", check=False).returncode:
        time.sleep(0.2)
    return shown


def first_draw(standby: str) -> int:
    """What a direct client gets that keeps trying, or 0 if its node is not promoted."""
    while not done:
        with contextlib.suppress(psycopg.OperationalError), connect(standby) as conn:
            while not done:
                with contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
                    return conn.execute("SELECT nextval('plain_id_seq')").fetchone()[0]
                time.sleep(0.001)
        time.sleep(0.005)
    return 0


def judge(shown: dict[str, int]) -> None:
    print("shown:", shown)
    wrong.extend(f"{table} gives {id} again" for table, id in shown.items() if draw(app, table) <= id)


with cluster("shared,s1", routers=globals().get("ROUTERS", 1)) as c, ThreadPoolExecutor(8) as pool:
    dsn, wrong, done = c.routers()[0], [], False
    app = connect(dsn)
    app.execute("CREATE TABLE log (id int);" + "".join(f"CREATE TABLE {t} (id bigint GENERATED ALWAYS AS IDENTITY {o} PRIMARY KEY, n int);" for t, o in OPTIONS.items()))
    app.execute("ALTER TABLE restarted DROP CONSTRAINT restarted_pkey")
    c.split("g", "log", "s1")

    rush("plain", "falling", "cycling", "short", "restarted", "altered")
    assert bounded() == {"plain", "falling", "restarted", "altered"}, bounded()
    app.execute("ALTER TABLE restarted ALTER id RESTART")
    with connect(c.primary("shared")["dsn"]) as store:
        store.execute("BEGIN; ALTER SEQUENCE altered_id_seq OWNER TO CURRENT_USER; PREPARE TRANSACTION 'altering'")
    direct = [pool.submit(first_draw, node["dsn"]) for node in c.nodes("shared") if node["role"] != "primary"]
    try:
        shown = fail_over("plain", "falling", "cycling", "short")
        wait(direct, 30, "FIRST_COMPLETED")
    finally:
        done = True
    judge(shown)
    if (id := max(job.result() for job in direct)) <= shown.get("plain", 0):
        wrong.append(f"a direct client got {id}")
    if (id := draw(app, "restarted")) != 1:
        wrong.append(f"after RESTART came {id}")
    with connect(c.primary("shared")["dsn"]) as store:
        store.execute("ROLLBACK PREPARED 'altering'")

    rush("plain", "restarted")
    app.execute("SELECT setval('restarted_id_seq', 1500)")
    judge(fail_over("plain"))
    if (id := draw(app, "restarted")) != 1501:
        wrong.append(f"after setval came {id}")

    c("group", "create", "h", "--owner", "h", "--tables", "flipped")
    c("move", "h", "--to", "s1")
    with app.transaction():
        draw(app, "flipped")
    c("flip", "h")
    draw(app, "flipped")
    c("reverse", "h")
    judge(fail_over("flipped", rows=1))
    verdict(not wrong, f"after the failovers: {wrong}")
