#!/usr/bin/python3
"""An external store works under any URL that works in psql: with libpq's parameters, several hosts, and an sslmode that has to fall back."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server, until
from rig import AS_SERVER, PORT, answer, connect, verdict

PARAMETERS = "keepalives=1&keepalives_idle=10&gssencmode=disable&ssl_min_protocol_version=TLSv1.3&hostaddr=127.0.0.1,127.0.0.1"

with server(PORT + 190) as url, adopted() as c:
    direct = connect(url)
    direct.execute("CREATE ROLE plain LOGIN PASSWORD 'pw'; CREATE TABLE t (k int); INSERT INTO t VALUES (1); GRANT ALL ON t TO plain")
    data = pathlib.Path(direct.execute("SHOW data_directory").fetchone()[0])
    subprocess.run(["openssl", "req", "-new", "-x509", "-nodes", "-subj", "/CN=localhost", "-keyout", data / "server.key", "-out", data / "server.crt"],
                   check=True, capture_output=True, **AS_SERVER)
    (data / "pg_hba.conf").write_text("hostnossl all plain 127.0.0.1/32 scram-sha-256\nhost all postgres 127.0.0.1/32 scram-sha-256\n")
    direct.execute("ALTER SYSTEM SET ssl = on")
    direct.execute("SELECT pg_reload_conf()")
    assert until(lambda: connect(url).pgconn.ssl_in_use)
    c.init(url.split("?")[0].replace(f"127.0.0.1:{PORT + 190}", f"127.0.0.2:{PORT + 191},127.0.0.3:{PORT + 190}") + "?" + PARAMETERS)
    c.run()
    rows = answer(connect(c.router("plain")), "TABLE t")
    c("backup", c.dir / "backup.sql")  # which runs pg_dump under that URL
    socket = c("init", "postgres://postgres@/app?host=/tmp", "--config", c.dir / "other.yaml", "--stores", "s1", check=False).stderr
    verdict(rows == [(1,)] and "Unix socket" in socket, f"got {rows} and {socket}")
