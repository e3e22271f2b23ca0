"""Writers count up rows of their own in two stores, and readers look for two snapshots of which neither contains the other."""
import multiprocessing
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import cluster, connect, verdict

WRITERS = 6
READ = "SELECT n FROM {t} ORDER BY k"


def work(dsn: str, role: int | str, end: float) -> set[tuple[int, ...]]:
    conn, seen = connect(dsn), set()
    while time.time() < end:
        try:
            if isinstance(role, int):
                with conn.transaction():
                    for table in "orders", "invoices":
                        conn.execute(f"UPDATE {table} SET n = n + 1 WHERE k = %s", [role])
            else:
                for sql in role.split(";"):
                    if sql.strip().startswith("COPY"):
                        with conn.cursor().copy(sql) as copy:
                            seen.add(tuple(int(row[-1]) for row in sorted(copy.rows())))
                    elif (rows := conn.execute(sql)).description:
                        seen.add(tuple(n for n, in rows))
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
    return seen


def judge(*reads: str) -> None:
    """Gives each way to read {t} a turn beside the writers."""
    with cluster("shared,s1", nodes=1, routers=1) as c, multiprocessing.get_context("fork").Pool(WRITERS + 6) as pool:
        dsn, forks = c.routers()[0], {}
        for t in "orders", "invoices":
            connect(dsn).execute(f"""CREATE TABLE {t} (k int PRIMARY KEY, n int); INSERT INTO {t} SELECT k, 0 FROM generate_series(0, {WRITERS - 1}) k;
                CREATE TABLE {t}_one (id int PRIMARY KEY); INSERT INTO {t}_one VALUES (1)""")
        c.split("g", "orders*", "s1")
        for read in reads:
            roles = [*range(WRITERS)] + [sql.format(t=t, other=other) for t, other in (("orders", "invoices"), ("invoices", "orders")) for sql in (read, read, READ)]
            end = time.time() + 4
            seen = sorted(set().union(*pool.starmap(work, [(dsn, role, end) for role in roles], 1)), key=sum)
            forks[read] = sum(any(x > y for x, y in zip(a, b)) for a, b in zip(seen, seen[1:]))
            print(f"  {read}: {len(seen)} snapshots, {forks[read]} contradictions", flush=True)
        pool.close()
        pool.join()
        verdict(not any(forks.values()), f"expected each snapshot to contain the one before it, got {sum(forks.values())} pairs that contradict each other")
