"""What some scripts share: a checkout that is shown its row's value, and a crowd of those."""
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from crowd import run
from rig import Cluster

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0 CHECK (sold <= most), most int NOT NULL DEFAULT 1000000);
INSERT INTO stock SELECT generate_series(0, 20);
CREATE TABLE buyers (id int PRIMARY KEY); INSERT INTO buyers VALUES (1), (2);
CREATE TABLE sales (buyer int REFERENCES buyers, product int, turn int, UNIQUE (product, turn))"""
TAKE = "UPDATE stock SET sold = sold + 1 WHERE id = {} RETURNING sold"


def until(holds: Callable[[], object], what: str) -> None:
    deadline = time.time() + 90
    while not holds():
        assert time.time() < deadline, what
        time.sleep(0.02)


def throng(c: Cluster, *statements: str) -> None:
    """Sends the first router a crowd of such transactions."""
    router = c.routers()[0]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda _: run(router, ["BEGIN", *statements, "COMMIT"] * 12), range(6)))
