#!/usr/bin/python3
"""The first store and an external target each have a role `replicator`, with its own password, as two Patroni clusters do. check passes, and the move gives the target's role
the first store's password. Nothing shows until the target's synchronous standby reconnects, as after its restart. It is then locked out for good, so the store takes no commit.
A coordinator would undo a repair of the password. Breaks T2, K3 and B3. Same kind as tools/password-change-locks-cleave-out-of-stores.
Cause: roleChanges in internal/move/seed/roles.go spares only cleave's own login, and checkTarget in internal/move/check/stores.go looks for no other clash."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import subprocess

from opskit import until
from rig import AS_SERVER, CONTROL, PG_BIN, PORT, answer, cluster, connect, plain, verdict


def run(program, *argv):
    subprocess.run([f"{PG_BIN}/{program}", *map(str, argv)], check=True, stdout=subprocess.DEVNULL, timeout=60, **AS_SERVER)


with cluster("shared", nodes=1, routers=1) as c, plain(settings="-c max_prepared_transactions=20") as target:
    direct, router = connect(target), c.routers()[0]
    data = pathlib.Path(answer(direct, "SHOW data_directory")[0][0])
    (data / "pg_hba.conf").write_text("host replication all 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n")
    direct.execute("CREATE ROLE replicator REPLICATION LOGIN PASSWORD 'of-the-target'; CREATE ROLE keeper SUPERUSER LOGIN PASSWORD 'pw'; SELECT pg_reload_conf()")
    standby = data.with_name("standby")
    run("pg_basebackup", "-N", "-R", "-c", "fast", "-D", standby, "-d", target.replace("app@", "replicator:of-the-target@"))
    start = "-D", standby, "-l", standby / "log", "-o", f"-p {PORT + 198} -k {data.parent} -c listen_addresses=127.0.0.1 -c max_prepared_transactions=20"
    try:
        run("pg_ctl", "start", *start)
        direct.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        direct.execute("SELECT pg_reload_conf()")
        c("dev", "down", "--dir", c.dir)
        file = c.dir / "cluster.yaml"
        indent = file.read_text().split("stores:\n")[1].split("-")[0]
        file.write_text(file.read_text().replace("\nrouters:", f"\n{indent}- {{name: outside, external: '{target.replace('app@', 'keeper:pw@')}'}}\nrouters:"))
        c("dev", "up", "--dir", c.dir)
        connect(router).execute(f"CREATE TABLE orders (id int PRIMARY KEY); CREATE ROLE {'other' if CONTROL else 'replicator'} REPLICATION LOGIN PASSWORD 'of-the-first'")
        c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
        if (move := c("move", "orders", "--to", "outside", check=False)).returncode:
            verdict("replicator" in move.stdout + move.stderr, move.stderr)
        c("flip", "orders")
        connect(router).execute("INSERT INTO orders VALUES (1)")
        run("pg_ctl", "restart", *start)
        back = until(lambda: direct.execute("SELECT FROM pg_stat_replication WHERE state = 'streaming'").rowcount, 15, must=False)
        complaint = [line for line in (standby / "log").read_text().splitlines() if "could not connect" in line][-1:]
        verdict(bool(back), f"a read gives {answer(connect(router), 'TABLE orders')}, and the standby says {complaint}")
    finally:
        run("pg_ctl", "stop", "-D", standby, "-m", "immediate")
