#!/usr/bin/python3
"""A member of pg_write_all_data, and its aggregate on setval, are there before cleave. It must not set cleave's sequences by the fast path before
the first move, and no move may begin while it could by that aggregate. CONTROL=1 leaves both out."""
import pathlib
import struct
import sys

sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ("", "clients")]
from rig import CONTROL, PORT, connect, verdict
from roles import PASSWORD, adopted
from wire import Client, message

SETVAL = 1576
BEFORE = f"""CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_write_all_data; CREATE TABLE t (k serial);
    CREATE FUNCTION same(regclass, int) RETURNS regclass RETURN $1;
    CREATE AGGREGATE sets(bigint ORDER BY int) (sfunc = same, stype = regclass, finalfunc = setval)"""

with adopted(BEFORE) as c:
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    call = struct.pack("!ihhh", SETVAL, 1, 0, 2) + b"".join(struct.pack("!i", len(a)) + a for a in (b"cleave.epoch_1", b"9")) + struct.pack("!h", 0)
    direct = f"postgres://loader:{PASSWORD}@127.0.0.1:{PORT + 198}/app"
    if not CONTROL:
        got = Client(direct, timeout=120).ask(message("F", call))[0]
        blocked = c("check", "g", "--to", "s1", check=False)
        if got != "ERROR 42501" or not blocked.returncode or "sets(" not in blocked.stdout:
            verdict(False, f"expected 42501 and a blocked move, got {got} and {blocked.stdout}")
    connect(c.router).execute("DROP AGGREGATE sets(bigint ORDER BY int)")
    verdict(c("move", "g", "--to", "s1", check=False).returncode == 0, "the move goes on without it")
