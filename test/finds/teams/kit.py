"""What these scripts share."""
import contextlib
import os
import pathlib
import re
import runpy
import subprocess
import sys
import tempfile
import threading
import types
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "stores")]
import helpers
import psycopg
from rig import AS_SERVER, PG_BIN, Cluster, answer, connect, verdict

tutorial = types.SimpleNamespace(**runpy.run_path(str(pathlib.Path(__file__).resolve().parents[1] / "operator/kit.py")))
add_external, Background = helpers.add_external, helpers.Background
_wrong: list[str] = []
# Makes a subscriber list the events of its table item.
HEARS = """CREATE TABLE heard (n serial, what text);
    CREATE FUNCTION hear() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.heard (what) VALUES (left(TG_OP, 1) || coalesce(NEW.id, OLD.id)); RETURN NULL; END $$;
    CREATE TRIGGER hear AFTER INSERT OR UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION hear(); ALTER TABLE item ENABLE ALWAYS TRIGGER hear"""


def until(ready: Callable[[], Any]) -> Any:
    return helpers.until(ready, 300, "waited in vain")


def expect(what: str, right: Any, got: Any) -> None:
    print(f"{what}: expected {right}, got {got}", flush=True)
    if got != right:
        _wrong.append(what)


def finish() -> NoReturn:
    verdict(not _wrong, f"these differ: {_wrong}" if _wrong else "all as expected")


def standby_reads(c: Cluster) -> Callable[[], int]:
    """Returns a count of the reads that standbys have answered through the first router."""
    url = f"http://{c.status()['routers'][0]['http']}/metrics"
    return lambda: sum(map(int, re.findall(r'^cleave_standby_reads_total\{outcome="answered".* (\d+)$', urllib.request.urlopen(url).read().decode(), re.M)))


@contextlib.contextmanager
def server(port: int, fill: Callable[[str], list[str]], settings: str = "") -> Iterator[str]:
    """Runs PostgreSQL on what a command puts into a directory. Yields its DSN."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        data, control = f"{folder}/data", f"{PG_BIN}/pg_ctl"
        try:
            subprocess.run(fill(data), check=True, **AS_SERVER)
            subprocess.run([control, "start", "-s", "-t", "300", "-D", data, "-l", f"{folder}/log", "-o", f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 {settings}"],
                           check=True, **AS_SERVER)
            yield f"postgres://app@127.0.0.1:{port}/app"
        finally:
            subprocess.run([control, "stop", "-s", "-D", data, "-m", "immediate"], **AS_SERVER)


@contextlib.contextmanager
def repository() -> Iterator[pathlib.Path]:
    """Yields the configuration file of an empty one of pgBackRest's."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        file = pathlib.Path(folder, "pgbackrest.conf")
        file.write_text(f"[global]\nrepo1-path={folder}/files\nlock-path={folder}/locks\nspool-path={folder}/spool\nlog-level-file=off\nrepo1-bundle=y\nrepo1-retention-full=2\n"
                        "compress-type=lz4\nrepo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=for-a-test\n")
        yield file


class Orders:
    """Two sessions that each keep one connection, and place orders across the stores until they are judged. One more listens for those."""

    SCHEMA = """CREATE TABLE customer (id int PRIMARY KEY, orders int); INSERT INTO customer VALUES (0, 0), (1, 0);
        CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customer, at timestamptz DEFAULT now())"""

    def __init__(self, dsn: str) -> None:
        self.dsn, self.placed, self.errors, self.done = dsn, [0, 0], [], threading.Event()
        connect(dsn).execute(self.SCHEMA)
        self.clients = [Background(lambda n=n: self._place(n)) for n in (0, 1)]

    def _place(self, n: int) -> None:
        conn = connect(self.dsn)
        while not self.done.wait(0.02):
            try:
                with conn.transaction():
                    conn.execute(f"UPDATE customer SET orders = orders + 1 WHERE id = {n}")
                    assert conn.execute(f"INSERT INTO orders (customer) VALUES ({n}) RETURNING at = now(), pg_notify('orders', id::text)").fetchone()[0]
                self.placed[n] += 1
            except (psycopg.Error, AssertionError) as error:
                print("an order failed:", repr(error), flush=True)
                self.errors.append(getattr(error, "sqlstate", None))

    def go_on(self) -> None:
        before = list(self.placed)
        until(lambda: all(now > then + 5 for now, then in zip(self.placed, before)))

    def judge(self) -> None:
        """Saturated cores can cost a router its lease, and so an order a 40001."""
        self.go_on()
        self.done.set()
        for client in self.clients:
            client.join()
        expect("errors", [], [code for code in self.errors if code != "40001"])
        expect("orders", [(n, n) for n in self.placed],
               answer(connect(self.dsn), "SELECT orders, (SELECT count(*) FROM orders WHERE customer = c.id) FROM customer c ORDER BY id"))
