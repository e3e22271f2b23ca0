"""What the scripts about loans share: a checkout that is shown its row's value, and a crowd that has the router lend that row."""
import re
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from crowd import run
from rig import Cluster

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0 CHECK (sold <= most), most int NOT NULL DEFAULT 1000000);
INSERT INTO stock SELECT generate_series(0, 20);
CREATE TABLE buyers (id int PRIMARY KEY); INSERT INTO buyers VALUES (1), (2);
CREATE TABLE sales (buyer int REFERENCES buyers, product int, turn int, UNIQUE (product, turn))"""
TAKE = "UPDATE stock SET sold = sold + 1 WHERE id = {} RETURNING sold"


def loans(c: Cluster, handed_on: str = "") -> int:
    pages = [urllib.request.urlopen(f"http://{r['http']}/metrics").read().decode() for r in c.status()["routers"]]
    return sum(int(n) for page in pages for n in re.findall(rf'^cleave_hot_loans_total{{handed_on="{handed_on}\S* (\S+)$', page, re.M))


def until(holds: Callable[[], object], what: str) -> None:
    deadline = time.time() + 90
    while not holds():
        assert time.time() < deadline, what
        time.sleep(0.02)


def lend(c: Cluster, *statements: str) -> None:
    """Sends crowds until the first router lends rows to a transaction that begins so."""
    router = c.routers()[0]

    def borrows() -> bool:
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda _: run(router, ["BEGIN", *statements, "COMMIT"] * 4), range(6)))
        before = loans(c)
        run(router, ["BEGIN", *statements, "COMMIT"])
        return loans(c) > before
    until(borrows, "no row was lent")


def hand_on(c: Cluster) -> None:
    """Sends crowds until the queue hands on the rows of orders that are undecided."""
    router, before = c.routers()[0], loans(c, "true")

    def handed_on() -> bool:
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda _: run(router, ["BEGIN", TAKE.format(0), "INSERT INTO sales VALUES (1, 0, NULL)", "COMMIT"] * 6), range(6)))
        return loans(c, "true") > before
    until(handed_on, "no row was handed on")
