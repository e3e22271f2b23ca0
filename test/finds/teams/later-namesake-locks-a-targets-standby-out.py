#!/usr/bin/python3
"""An external target's synchronous standby logs in as `replicator`. After the move, a role of that name is made in the first store, for its own new standby. In seconds the
target's role has that password, with no warning, and its standby is locked out at its next restart. Breaks B3. Same kind as move-resets-the-password-of-a-targets-standby.
If the first store's was later dropped, so was the target's.
Cause: only checkTarget in internal/move/check/stores.go spares such a role, and only before seeding. roleChanges in internal/move/seed/roles.go and cleave.retire_role do not."""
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
        connect(router).execute("CREATE TABLE orders (id int PRIMARY KEY)")
        first, role = connect(c.primary("shared")["dsn"]), "other" if CONTROL else "replicator"
        c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
        if (move := c("move", "orders", "--to", "outside", check=False)).returncode:
            verdict("replicator" in move.stdout + move.stderr, move.stderr)
        c("flip", "orders")
        connect(router).execute("INSERT INTO orders VALUES (1)")
        for witness, change in ("made", f"CREATE ROLE {role} REPLICATION LOGIN PASSWORD 'of-the-first'"), ("dropped", f"DROP ROLE {role}"):
            first.execute(f"{change}; CREATE ROLE {witness}")
            until(lambda: answer(direct, f"SELECT to_regrole('{witness}')")[0][0], 120)
        run("pg_ctl", "restart", *start)
        back = until(lambda: direct.execute("SELECT FROM pg_stat_replication WHERE state = 'streaming'").rowcount, 90, must=False)
        complaint = [line for line in (standby / "log").read_text().splitlines() if "could not connect" in line][-1:]
        verdict(bool(back), f"a read gives {answer(connect(router), 'TABLE orders')}, and the standby says {complaint}")
    finally:
        run("pg_ctl", "stop", "-D", standby, "-m", "immediate")
