#!/usr/bin/python3
"""An external store's standby is down while a namesake of its role is made, altered and dropped in the first store. It must log in afterwards, whether or not cleave has
ever seen it, and so must one whose role both stores have had. But a reader's role, which has only taken a backup there, still follows the first store's."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from opskit import until
from rig import AS_SERVER, PG_BIN, PORT, answer, cluster, connect, plain, verdict

VERIFIER = "SELECT rolpassword FROM pg_authid WHERE rolname = %s AND rolcanlogin"


def run(program, *argv, check=True):
    subprocess.run([f"{PG_BIN}/{program}", *map(str, argv)], check=check, stdout=subprocess.DEVNULL, timeout=60, **AS_SERVER)


def in_first(change):
    """Returns once the target has been brought up to date."""
    witnesses.append(witness := f"witness{len(witnesses)}")
    first.execute(f"{change}; CREATE ROLE {witness}")
    until(lambda: answer(direct, f"SELECT to_regrole('{witness}')")[0][0], 120)


def expect_kept(role, verifier, after):
    if answer(direct, VERIFIER, [role]) != verifier:
        verdict(False, f"the target's role {role} has lost its password after {after}")


with cluster("shared", nodes=1, routers=1) as c, plain(settings="-c max_prepared_transactions=20") as target:
    direct, witnesses = connect(target), []
    standby = pathlib.Path(answer(direct, "SHOW data_directory")[0][0]).with_name("standby")
    direct.execute("CREATE ROLE replicator REPLICATION LOGIN PASSWORD 'of-the-target'; CREATE ROLE keeper SUPERUSER LOGIN PASSWORD 'pw'")
    own = answer(direct, VERIFIER, ["replicator"])
    c("dev", "down", "--dir", c.dir)
    file = c.dir / "cluster.yaml"
    indent = file.read_text().split("stores:\n")[1].split("-")[0]
    file.write_text(file.read_text().replace("\nrouters:", f"\n{indent}- {{name: outside, external: '{target.replace('app@', 'keeper:pw@')}'}}\nrouters:"))
    c("dev", "up", "--dir", c.dir)
    first, router = connect(c.primary("shared")["dsn"]), connect(c.routers()[0])
    router.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    c.split("orders", "orders", "outside")
    router.execute("CREATE ROLE reader REPLICATION LOGIN PASSWORD 'one'; CREATE ROLE common REPLICATION LOGIN PASSWORD 'one'")
    in_first("ALTER ROLE reader PASSWORD 'two'")
    in_first("CREATE ROLE replicator REPLICATION LOGIN PASSWORD 'of-the-first'")
    expect_kept("replicator", own, "its namesake was made")
    for sql in "ALTER ROLE replicator PASSWORD 'routed'", "DROP ROLE replicator":
        answer(router, sql)
        expect_kept("replicator", own, sql)
    router.execute("ALTER ROLE common PASSWORD 'two'; CREATE ROLE passing; DROP ROLE passing")
    in_first("DROP ROLE IF EXISTS replicator")
    expect_kept("replicator", own, "its namesake was dropped")

    run("pg_basebackup", "-N", "-c", "fast", "-D", standby, "-d", target.replace("app@", "reader@"))
    (standby / "standby.signal").touch()
    try:
        run("pg_ctl", "start", "-D", standby, "-l", standby / "log", "-o",
            f"-p {PORT + 198} -k {standby.parent} -c listen_addresses=127.0.0.1 -c max_prepared_transactions=20 -c primary_conninfo={target.replace('app@', 'common@')}")
        until(lambda: direct.execute("SELECT FROM pg_stat_replication WHERE replay_lsn IS NOT NULL").rowcount)
        in_first("SELECT")
    finally:
        run("pg_ctl", "stop", "-D", standby, "-m", "immediate", check=False)
    until(lambda: not direct.execute("SELECT FROM pg_stat_replication").rowcount)
    common = answer(direct, VERIFIER, ["common"])
    in_first("ALTER ROLE common PASSWORD 'three'; ALTER ROLE reader PASSWORD 'three'")
    expect_kept("common", common, "the first store's changed")
    follows = answer(direct, VERIFIER, ["reader"]) == answer(first, VERIFIER, ["reader"])
    in_first("DROP ROLE reader")
    left = answer(direct, VERIFIER, ["reader"])
    verdict(follows and not left, f"the reader's password follows the first store's: {follows}; it outlasts its drop: {bool(left)}")
