#!/usr/bin/python3
# Expected to fail.
"""A router is given a certificate with an RSA-PSS key, which PostgreSQL serves. It stops, and no client can connect. CONTROL=1 gives it a plain RSA key."""
import pathlib
import subprocess
import sys

import yaml

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    dsn, file, cert, key = c.routers()[0], c.dir / "cluster.yaml", c.dir / "router.crt", c.dir / "router.key"
    subprocess.run(["openssl", "req", "-x509", "-nodes", "-newkey", "rsa" if CONTROL else "rsa-pss", "-pkeyopt", "rsa_keygen_bits:2048", "-subj", "/CN=localhost",
                    "-keyout", key, "-out", cert], check=True, capture_output=True)
    key.chmod(0o644)
    whole = yaml.safe_load(file.read_text())
    whole["routers"][0].update(tls_cert=str(cert), tls_key=str(key))
    file.write_text(yaml.safe_dump(whole))
    c("dev", "stop", "router-1", "--dir", c.dir)
    started = c("dev", "start", "router-1", "--dir", c.dir, check=False)
    try:
        got = answer(connect(dsn, sslmode="require"), "SELECT 1")
    except psycopg.Error as error:
        got = f"{str(error).splitlines()[0]}, after {started.stderr[-300:]!r}"
    verdict(got == [(1,)], f"expected an answer over TLS, got {got}")
