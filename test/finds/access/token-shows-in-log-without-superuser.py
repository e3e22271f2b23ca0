#!/usr/bin/python3
"""An adopted database that logs statements does not write the token down, although cleave's user has only the four grants."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import adopted
from rig import connect, verdict

GRANTS = "GRANT CREATE ON DATABASE app TO cleave; GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave"

with adopted(settings="-c log_statement=all", powers=GRANTS) as c:
    for sql in ("CREATE TABLE t (n int)", "CREATE ROLE r", "BEGIN; CREATE TABLE u (at timestamptz DEFAULT now()); INSERT INTO u DEFAULT VALUES; COMMIT"):
        connect(c.router).execute(sql)
    token = connect(c.direct).execute("SELECT token FROM cleave.meta").fetchall()[0][0]
    lines = sum(token in line for line in (c.data() / "log").read_text().splitlines())
    verdict(not lines, f"expected no line with the token in the log of the server, got {lines}")
