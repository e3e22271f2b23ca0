"""What the hot-row scripts share: a crowd that makes a table hot, and clients whose statements may wait."""
import pathlib
import re
import sys
import time
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, Cluster, answer, cluster, connect, plain, verdict

STOCK = "CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock VALUES (0, 1000000), (1, 1000);"
SELL = "UPDATE stock SET qty = qty - 1 WHERE id = 1"
FILLER = "UPDATE stock SET qty = qty - 1 WHERE id = 0"


def heat(dsn: str, update: str = FILLER) -> None:
    """Six clients update one row at the same time, so its table is hot for the next 10 s."""
    def shop(conn: psycopg.Connection) -> None:
        with conn:
            for _ in range(3):
                conn.execute("BEGIN")
                conn.execute(update)
                time.sleep(0.03)
                answer(conn, "COMMIT")
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(shop, list(pool.map(connect, [dsn] * 6))))  # all log in first, or on a busy machine they might never meet
    time.sleep(0.3)


def deferred(c: Cluster) -> int:
    """How many statements the routers have deferred so far."""
    pages = [urllib.request.urlopen(f"http://{r['http']}/metrics").read().decode() for r in c.status()["routers"]]
    return sum(int(float(n)) for page in pages for n in re.findall(r"^cleave_hot_deferred_total\S* (\S+)$", page, re.M))


class Client:
    """A session that runs its statements in order. The script goes on if one of them waits."""

    def __init__(self, dsn: str) -> None:
        self.conn, self.thread = connect(dsn), ThreadPoolExecutor(1)

    def __call__(self, sql: str, patience: float = 0.4) -> Future[Any]:
        result = self.thread.submit(answer, self.conn, sql)
        wait([result], patience)
        return result


def commit_together(dsn: str, orders: Sequence[Sequence[str]]) -> None:
    """The orders wait behind a holder, and then commit in one batch if they may."""
    heat(dsn)
    holder, shoppers = Client(dsn), [Client(dsn) for _ in orders]
    for shopper, order in zip(shoppers, orders):
        for sql in ("BEGIN", *order):
            shopper(sql, 0.2)
    holder("BEGIN")
    holder("SELECT FROM stock WHERE id = 1 FOR UPDATE")
    commits = [shopper("COMMIT", 0.05) for shopper in shoppers]
    holder("ROLLBACK").result()
    assert [commit.result() for commit in commits] == ["COMMIT"] * len(orders)


def run(dsn: str, statements: Sequence[str]) -> list[Any]:
    with connect(dsn) as conn:
        return [answer(conn, sql) for sql in statements]


def compare(schema: str, cases: dict[str, Callable[[str], Any] | Sequence[str]], filler: str = FILLER, defers: bool = False,
            row_versions: str = "") -> NoReturn:
    """Runs each case on one PostgreSQL and through a router with nothing moved. The control sends no crowd, so no table is hot.

    With defers, the cases must have had some statement deferred.
    """
    with cluster("shared", nodes=1) as c, plain() as reference:
        if row_versions:
            c.declare_row_versions(row_versions)
        router, wrong, put_off = c.routers()[0], [], 0
        for dsn in (router, reference):
            connect(dsn).execute(schema)
        for name, case in cases.items():
            play = case if callable(case) else lambda dsn, statements=case: run(dsn, statements)
            expected = play(reference)
            if not CONTROL:
                heat(router, filler)
            before, got = deferred(c), play(router)
            print(f"{name} ({deferred(c) - before} statements deferred)\n  expected {expected}\n  got      {got}", flush=True)
            put_off += deferred(c) - before
            if got != expected:
                wrong.append(name)
        assert put_off or CONTROL or not defers, "nothing was deferred"
        verdict(not wrong, f"{len(wrong)} of {len(cases)} cases differ from one PostgreSQL {wrong}")
