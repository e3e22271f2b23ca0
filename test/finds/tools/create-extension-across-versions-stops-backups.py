#!/usr/bin/python3
"""The first store has PostgreSQL 15 and the other 18, and the database has default privileges on functions. A plain CREATE EXTENSION through a router then stops backups
and flips, since the newer fuzzystrmatch has one function more. GRANT ON ALL FUNCTIONS does the same. Breaks R11 and B6. Caused by 2a04cb69.
Cause: describeSQL in internal/move/seed/describe.go lists privileges only where they have changed, so an object that one version lacks looks like drift."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, newer_bin, server
from rig import CONTROL, PORT, connect, verdict

with server(PORT + 198) as url, adopted(newer_bin()) as c:
    connect(url).execute("CREATE ROLE web; CREATE TABLE orders (id int PRIMARY KEY); ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO web")
    connect(url).execute("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    c.init(url)
    c.run()
    c.split("orders", "orders", "s1")
    connect(c.router()).execute(f"CREATE EXTENSION {'unaccent' if CONTROL else 'fuzzystrmatch'}")
    done = c("backup", c.dir / "b.sql", check=False)
    done = done if done.returncode else c("reconcile", check=False)
    verdict(done.returncode == 0, done.stderr)
