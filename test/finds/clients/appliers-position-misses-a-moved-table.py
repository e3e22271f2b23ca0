#!/usr/bin/python3
# Expected to fail.
"""An applier of changes keeps its place in a replication origin, which PostgreSQL moves on with each of its commits. Once its table has moved, the
commits succeed and the origin stays where it was. So when the applier starts again, it applies them all a second time. There is no fault. Breaks T1.
Cause: keepsState in internal/sql/analyze/memory.go only pins the first store's connection for pg_replication_origin_session_setup. The write runs in another
store, where the session has no origin, and the first store commits nothing that could carry the position. CONTROL=1 leaves the table where it is."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from feedkit import until
from rig import CONTROL, cluster, connect, plain, verdict

CHANGES = {0x100: 10, 0x200: 20, 0x300: 30}  # by position in the source's log
SCHEMA = "CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 0); SELECT pg_replication_origin_create('upstream')"


def apply(dsn: str) -> None:
    """Applies what lies past the origin's position."""
    with connect(dsn) as conn:
        done = conn.execute("SELECT coalesce(pg_replication_origin_progress('upstream', true) - '0/0', 0)").fetchone()[0]
        assert until(lambda: conn.execute("SELECT pg_replication_origin_session_setup('upstream')"))
        for position, amount in CHANGES.items():
            if position > done:
                conn.execute("BEGIN")
                conn.execute(f"SELECT pg_replication_origin_xact_setup('0/{position:X}', now())")
                conn.execute("UPDATE wallets SET balance = balance + %s WHERE id = 1", [amount])
                conn.execute("COMMIT")
        conn.execute("SELECT pg_replication_origin_session_reset()")


def outcome(dsn: str) -> int:
    apply(dsn)
    apply(dsn)
    return connect(dsn).execute("SELECT balance FROM wallets").fetchone()[0]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    if not CONTROL:
        c.split("wallets", "wallets", "s1")
    expected = outcome(reference)
    try:
        got = outcome(router)
    except psycopg.errors.FeatureNotSupported as refusal:
        verdict(True, f"refused: {refusal}")
    verdict(got == expected, f"expected a balance of {expected} after the applier has run twice, got {got}")
