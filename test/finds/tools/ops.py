"""Helpers of these scripts: servers of any version, a cluster in front of an existing database, and a restore."""
import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import AS_SERVER, CLEAVE, PG_BIN, PORT, Cluster, family, send


def newer_bin() -> str:
    """The programs of PostgreSQL 17 or later."""
    return os.environ["CLEAVE_NEWER_PG_BIN"]


def until(condition: Callable[[], Any], seconds: float = 60) -> bool:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.2)
    return False


def restore(dsn: str, script: pathlib.Path, programs: str = PG_BIN) -> subprocess.CompletedProcess[str]:
    """Restores a backup as the runbook says."""
    return subprocess.run([f"{programs}/psql", "-X", "--dbname", dsn, "--quiet", "--output", "/dev/null", "--file", str(script)],
                          text=True, capture_output=True, timeout=120)


@contextlib.contextmanager
def server(port: int, programs: str = PG_BIN, user: str = "postgres", settings: str = "", initdb: str = "--locale=C.UTF-8") -> Iterator[str]:
    """An ordinary PostgreSQL with SCRAM logins and the database `app`. Yields the URL of its superuser, whose password is pw."""
    folder = tempfile.mkdtemp(prefix="plain-")
    os.chmod(folder, 0o777)
    data = f"{folder}/data"
    pathlib.Path(folder, "pw").write_text("pw\n")

    def run(program: str, *argv: str) -> None:
        subprocess.run([f"{programs}/{program}", *argv], check=True, stdout=subprocess.DEVNULL, timeout=120, **AS_SERVER)

    try:
        run("initdb", "-N", "-U", user, "--auth-local=trust", "--auth-host=scram-sha-256", f"--pwfile={folder}/pw", *initdb.split(), data)
        run("pg_ctl", "start", "-D", data, "-l", f"{data}/log", "-o",
            f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 -c max_prepared_transactions=100 {settings}")
        run("createdb", "-h", folder, "-p", str(port), "-U", user, "app")
        yield f"postgres://{user}:pw@127.0.0.1:{port}/app"
    finally:
        with contextlib.suppress(subprocess.CalledProcessError):
            run("pg_ctl", "stop", "-D", data, "-m", "immediate")
        shutil.rmtree(folder, ignore_errors=True)


class Adopted(Cluster):
    """The tutorial's cluster: an existing database as the first store, and one `cleave run`."""

    def __init__(self, folder: pathlib.Path, programs: str) -> None:
        super().__init__(folder)
        self.dir.mkdir()
        self.file = self.dir / "cluster.yaml"
        self.env.update(CLEAVE_CONFIG=str(self.file), CLEAVE_PG_BIN=programs)
        self.process: subprocess.Popen[bytes] | None = None

    def init(self, url: str, stores: str = "s1", external: dict[str, str] | None = None) -> None:
        """External maps the names of further stores to their URLs."""
        self("init", url, "--stores", stores, "--nodes", 1, "--routers", 1, "--data-dir", self.dir / "data", "--base-port", PORT)
        more = "".join(f"  - name: {name}\n    external: {address}\n" for name, address in (external or {}).items())
        self.file.write_text(self.file.read_text().replace("\nrouters:", f"\n{more}routers:"))

    def run(self, seconds: float = 60) -> None:
        with open(self.dir / "cleave.log", "ab") as log:
            self.process = subprocess.Popen([CLEAVE, "run"], env=self.env, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        if not until(lambda: self("status", "--check", check=False).returncode == 0, seconds):
            raise RuntimeError(self("status", check=False).stdout + (self.dir / "cleave.log").read_text()[-1500:])

    def router(self, user: str = "postgres", password: str = "pw") -> str:
        return self.routers()[0].replace("://", f"://{user}:{password}@")

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(40)
            except subprocess.TimeoutExpired:
                send(family(self.process.pid), signal.SIGKILL)
            self.process = None


@contextlib.contextmanager
def adopted(programs: str = PG_BIN) -> Iterator[Adopted]:
    """Programs are those on cleave's machines, which its managed stores and its pg_dump come from."""
    folder = pathlib.Path(tempfile.mkdtemp(prefix="find-"))
    folder.chmod(0o755)
    c = Adopted(folder, programs)
    try:
        yield c
    finally:
        c.stop()
        if "KEEP" in os.environ and (c.dir / "cleave.log").exists():
            os.makedirs(os.environ["KEEP"], exist_ok=True)
            shutil.copy(c.dir / "cleave.log", os.environ["KEEP"])
        shutil.rmtree(folder, ignore_errors=True)
