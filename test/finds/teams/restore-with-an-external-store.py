#!/usr/bin/python3
"""A restore takes an external store only once its owner has brought it to the same point, by the command that cleave gives.
Until then the restored stores do not work with the original."""
import re
import shutil
import subprocess

from kit import add_external, expect, finish, repository, server, until
from rig import AS_SERVER, PORT, answer, cluster, connect, plain

PREPARES = "-c max_prepared_transactions=20"

with repository() as conf, cluster("shared", nodes=1, routers=1) as c, plain(settings=f"{PREPARES} -c archive_mode=on") as external:
    direct, file, dsn = connect(external), c.dir / "cluster.yaml", c.routers()[0]
    data, sockets = (answer(direct, f"SHOW {name}")[0][0] for name in ("data_directory", "unix_socket_directories"))
    own = f"pgbackrest --config={conf} --stanza=own --pg1-path={data}"
    direct.execute(f"ALTER SYSTEM SET archive_command = '{own} archive-push %p'")
    direct.execute("SELECT pg_reload_conf()")
    for command in "stanza-create", "backup --start-fast --type=full":
        subprocess.run(f"{own} --pg1-port={PORT + 199} --pg1-user=app --pg1-socket-path={sockets} {command}".split(), check=True, **AS_SERVER)
    add_external(c, "outside", external, "not asked for")
    connect(dsn).execute("CREATE TABLE here (n int); CREATE TABLE there (n int)")
    c.split("g", "there", "outside")
    c("dev", "down", "--dir", c.dir)
    file.write_text(file.read_text().replace("{name: outside,", "{name: outside, stanza: own,") + f"archive: {{name: live, pgbackrest: {conf}}}\n")
    c("dev", "up", "--dir", c.dir)
    connect(dsn).execute("INSERT INTO here VALUES (1); INSERT INTO there VALUES (1)")
    point = until(lambda: c("restore-point", "create", check=False).stdout).split()[2]
    connect(dsn).execute("DELETE FROM here; DELETE FROM there")

    c("dev", "down", "--dir", c.dir)
    for member in (c.dir / "data").iterdir():
        shutil.rmtree(member)
    file.write_text(file.read_text().replace("{name: live", "{name: restored"))
    refusal = c("restore", "--from", "live", "--to", point, check=False)
    expect("the original is not taken in", True, refusal.returncode == 1 and "not fresh from this restore point" in refusal.stderr)
    c.start("shared-1")
    until(lambda: "the first store does not know it" in c("status").stdout)
    c("dev", "down", "--dir", c.dir)

    advice = re.search("pgbackrest restore .*", refusal.stderr)[0]
    with server(PORT + 198, lambda data: f"{advice.replace('DIR', data)} --config={conf}".split(), PREPARES) as restored:
        until(lambda: answer(connect(restored), "SELECT pg_is_in_recovery()") == [(False,)])
        file.write_text(re.sub("secret: .*", "secret: another-secret-of-enough-length", file.read_text().replace(external, restored)))
        c("restore", "outside", "--from", "live", "--to", point)
        shutil.rmtree(c.dir / "data" / "shared-1")
        shutil.rmtree(conf.parent / "files" / "archive" / "restored-shared", ignore_errors=True)
        shutil.rmtree(conf.parent / "files" / "backup" / "restored-shared", ignore_errors=True)
        c("restore", "--from", "live", "--to", point)
        c("dev", "up", "--dir", c.dir)
        expect("both stores", [(1,)], answer(connect(dsn), "SELECT n FROM here JOIN there USING (n)"))
        connect(dsn).execute("DELETE FROM there")
        c("dev", "down", "--dir", c.dir)
        for member in (c.dir / "data").iterdir():
            shutil.rmtree(member)
        expect("one that has run since is not called restored", True, "has been written to" in c("restore", "outside", "--from", "live", "--to", point, check=False).stderr)
        finish()
