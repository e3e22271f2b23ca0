"""pg_upgrade of a server that ops.server has made."""
import os
import pathlib
import shutil
import subprocess

from ops import newer_bin
from rig import AS_SERVER, PG_BIN, PORT, connect


def pg_upgrade(url: str) -> str:
    """Upgrades the server to the newer PostgreSQL and starts it at its old address. If that fails, it starts the old one and returns why."""
    with connect(url) as conn:
        data, port = (conn.execute(f"SHOW {name}").fetchone()[0] for name in ("data_directory", "port"))
    folder, new, programs = os.path.dirname(data), data + ".new", newer_bin()

    def run(*argv: str, check: bool = True) -> int:
        return subprocess.run(argv, check=check, stdout=subprocess.DEVNULL, **{**AS_SERVER, "cwd": folder}).returncode

    run(f"{PG_BIN}/pg_ctl", "stop", "-D", data)
    run(f"{programs}/initdb", "-N", "-U", "postgres", "--auth-local=trust", "--auth-host=scram-sha-256", f"--pwfile={folder}/pw", "--locale=C.UTF-8", new)
    run(f"{programs}/pg_checksums", "-N", "--disable", new, check=False)
    failure = ""
    if run(f"{programs}/pg_upgrade", "-N", "-b", PG_BIN, "-B", programs, "-d", data, "-D", new, "-p", str(PORT + 197), "-P", str(PORT + 198), "-U", "postgres", check=False):
        failure = " ".join(line for log in pathlib.Path(new).glob("pg_upgrade_output.d/*/log/*") for line in log.read_text().splitlines() if "ERROR" in line) or "failed"
        shutil.rmtree(new)
        programs = PG_BIN
    else:
        os.rename(data, data + ".old")
        os.rename(new, data)
    run(f"{programs}/pg_ctl", "start", "-D", data, "-l", f"{data}/log", "-o", f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 -c max_prepared_transactions=100")
    return failure
