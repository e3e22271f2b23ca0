#!/usr/bin/python3
"""A move and a foreign key keep a character that UTF-8 does not give back: in EUC_JP, 0xADF0 and 0xA2E2 are both U+2252.

The table and its columns have names outside ASCII too, and the character is also in an enum and a default. CONTROL=1 writes the code that survives the round trip.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import adopted, server
from rig import CONTROL, PG_BIN, PORT, verdict

SIGN = b"\xa2\xe2" if CONTROL else b"\xad\xf0"


def psql(dsn: str, sql: str) -> str:
    """A client in the database's own encoding. ? stands for the character."""
    done = subprocess.run([f"{PG_BIN}/psql", "-XAtq", "-v", "VERBOSITY=sqlstate", dsn + "?client_encoding=EUC_JP"],
                          input=sql.encode("euc_jp").replace(b"?", SIGN), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=True)
    return done.stdout.hex()


READ = "SELECT * FROM 用語 ORDER BY 1; SELECT * FROM log ORDER BY 1; SELECT * FROM uses; INSERT INTO marks DEFAULT VALUES RETURNING *; DELETE FROM 用語 WHERE 注 = 'a';"

with server(PORT + 199, initdb="--locale=C --encoding=EUC_JP") as legacy, adopted() as c:
    psql(legacy, """CREATE TABLE 用語 (名 text PRIMARY KEY, 注 text); CREATE TABLE log (行 text CHECK (行 <> current_user));
        CREATE TYPE mark AS ENUM ('?'); CREATE TABLE marks (kind mark DEFAULT '?', note text DEFAULT '?');
        CREATE TABLE uses (term text REFERENCES 用語); INSERT INTO 用語 VALUES ('?', 'a'); INSERT INTO log VALUES ('?'), ('??'); INSERT INTO uses VALUES ('?');""")
    before = psql(legacy, "BEGIN; INSERT INTO 用語 VALUES ('??', '?'); INSERT INTO uses VALUES ('??'); DELETE FROM log WHERE length(行) = 2;" + READ)
    c.init(legacy)
    c.run()
    c("group", "create", "g", "--owner", "g", "--tables", "用語,log,marks")
    c("move", "g", "--to", "s1")
    refusals = psql(c.router(), "COPY 用語 FROM STDIN;\n??\t?\n\\.\nCOPY uses FROM STDIN;\n??\n\\.\nDELETE FROM log WHERE length(行) = 2;")
    c("flip", "g")
    c("finish", "g", "--yes")
    after = psql(c.router(), READ)
    verdict(before == after and b"23503".hex() in after, f"one PostgreSQL gives {before}, and the router {after} {bytes.fromhex(refusals)!r}")
