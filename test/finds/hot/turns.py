"""What some scripts share: a checkout that is shown its row's value, and a crowd of those."""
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


def holders(c: Cluster) -> int:
    """How many transactions have had a hot row from the queue so far."""
    pages = [urllib.request.urlopen(f"http://{r['http']}/metrics").read().decode() for r in c.status()["routers"]]
    return sum(int(n) for page in pages for n in re.findall(r"^cleave_hot_slow_total{.*} (\S+)$", page, re.M))


def until(holds: Callable[[], object], what: str) -> None:
    deadline = time.time() + 90
    while not holds():
        assert time.time() < deadline, what
        time.sleep(0.02)


def throng(c: Cluster, *statements: str) -> None:
    """Sends the first router crowds of such transactions, until those go through the queue."""
    router, before = c.routers()[0], holders(c)

    def queues() -> bool:
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda _: run(router, ["BEGIN", *statements, "COMMIT"] * 12), range(6)))
        return holders(c) > before
    until(queues, "the table did not get hot")
