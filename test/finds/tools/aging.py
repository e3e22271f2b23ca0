"""Gives a server of ops.server the transaction ids of a busy database, without running billions of transactions."""
import subprocess

from rig import AS_SERVER, PG_BIN, connect


def age(url: str, steps: tuple[int, ...] = (1200 << 20, 2400 << 20), options: tuple[str, ...] = (), programs: str = PG_BIN) -> None:
    """Before and after each step of the counter, every database is frozen, as autovacuum would have done. The default is 13 hours at 55,000 a second."""
    with connect(url) as conn:
        data = conn.execute("SHOW data_directory").fetchone()[0]
        conn.execute("UPDATE pg_database SET datallowconn = true")

    def freeze() -> None:
        for database in ("template0", "template1", "postgres", "app"):
            with connect(url, dbname=database) as conn:
                conn.execute("VACUUM FREEZE")

    def run(program: str, *argv: str) -> None:
        subprocess.run([f"{programs}/{program}", *argv, "-D", data], check=True, capture_output=True, **AS_SERVER)

    for step in steps:
        freeze()
        run("pg_ctl", "stop")
        run("pg_resetwal", "-x", str(step), *options)
        run("pg_ctl", "restart", "-l", f"{data}/log")  # with its last options
    freeze()
