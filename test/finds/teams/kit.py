"""What these scripts share."""
import contextlib
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "stores")]
import helpers
from rig import AS_SERVER, PG_BIN, Cluster, verdict

add_external, Background = helpers.add_external, helpers.Background
_wrong: list[str] = []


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
