#!/usr/bin/python3
"""A statement that may run ahead of its barrier shows a transaction that is decided and still prepared (P6).

The script prepares and decides each by hand, as a router that then died would have. With no coordinator, only a barrier can finish it.
"""
import itertools
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

REPLICA = "SET LOCAL session_replication_role = replica; "
LINES = "SELECT count(*) FROM line WHERE account = @"
ELSEWHERE = "WHERE id = 1500"  # such an update's commit must not show ahead of the other transaction
# (what the client has done in its transaction, the other's write, the client's statement, its answer). Account @ has a balance of 0, and -@ does not exist.
TRIES = [
    ("", "INSERT INTO line VALUES (@)", LINES, [(1,)]),
    ("BEGIN", "INSERT INTO line VALUES (@)", LINES, [(1,)]),
    ("", "UPDATE account SET balance = 3 WHERE id = @", "SELECT balance FROM account WHERE id = @", [(3,)]),
    ("", "INSERT INTO line VALUES (2, @)", "SELECT account FROM line WHERE number = @", [(2,)]),
    ("", "INSERT INTO line VALUES (@)", "SELECT 1 / count(*) FROM line WHERE account = @", [(1,)]),
    ("BEGIN", "INSERT INTO line VALUES (@)", "SELECT 1 / count(*) FROM line WHERE account = @", [(1,)]),
    ("BEGIN", "INSERT INTO line VALUES (@)", "SELECT count(*) FROM line JOIN account ON id = account WHERE id = @", [(1,)]),
    ("", "UPDATE account SET balance = 1 WHERE id = @", f"SELECT a.balance, '{'x' * 1000}' FROM account a, account b WHERE a.id = @ AND b.id BETWEEN 1001 AND 1200", [(1, "x" * 1000)] * 200),
    ("BEGIN; UPDATE account SET balance = 5 WHERE id = @", "INSERT INTO line VALUES (@)", LINES, [(1,)]),
    ("BEGIN; INSERT INTO account VALUES (-@)", "INSERT INTO line VALUES (@)", LINES, [(1,)]),
    ("BEGIN", "UPDATE account SET balance = 3 WHERE id = @", "UPDATE account SET balance = balance - 1 WHERE id = @ RETURNING balance", [(2,)]),
    ("", "SAVEPOINT s; UPDATE account SET balance = 3 WHERE id = @", "UPDATE account a SET balance = balance - 1 WHERE a.id = @ RETURNING balance", [(2,)]),
    ("", "UPDATE account SET balance = 3 WHERE id = @", "UPDATE account SET balance = 1 WHERE id = @ AND balance > 0", "UPDATE 1"),
    ("", "INSERT INTO account VALUES (@000)", "UPDATE account SET balance = 1 WHERE id = @000", "UPDATE 1"),
    ("BEGIN", "UPDATE account SET balance = 3 WHERE id = @", "SELECT balance FROM account WHERE id = @ FOR UPDATE NOWAIT", [(3,)]),
    ("", "INSERT INTO line VALUES (@, @)", "DELETE FROM line WHERE number = @", "DELETE 1"),
    ("BEGIN; INSERT INTO line VALUES (@, @)", "INSERT INTO account VALUES (-@)", "UPDATE line SET account = -@ WHERE number = @", "UPDATE 1"),
    (f"BEGIN; {REPLICA} INSERT INTO seen DEFAULT VALUES; NOTIFY decides; INSERT INTO line VALUES (1); COMMIT; BEGIN; INSERT INTO account VALUES (@000)",
     REPLICA + "INSERT INTO line VALUES (@000)", LINES + "000", [(1,)]),
    ("BEGIN; INSERT INTO account VALUES (@000)", "INSERT INTO line VALUES (@)", LINES + "000", [(0,)]),
    ("BEGIN; INSERT INTO account VALUES (@000)", "INSERT INTO line VALUES (@)", "UPDATE account SET balance = 1 WHERE id = @000", "UPDATE 1"),
    ("", "INSERT INTO line VALUES (@)", f"UPDATE account SET balance = @ {ELSEWHERE}", ("UPDATE 1", [(0,)])),
    ("BEGIN; SELECT FROM seen", "INSERT INTO line VALUES (@)", f"UPDATE account SET balance = @ {ELSEWHERE}", ("UPDATE 1", [(0,)])),
    ("", "UPDATE account SET balance = 3 WHERE id = @", "UPDATE account SET balance = balance - 2 WHERE id = @", "UPDATE 1"),
]

with cluster("shared,s1") as c:
    client = connect(c.routers()[0])
    client.execute("""CREATE TABLE seen (); CREATE TABLE account (id int PRIMARY KEY, balance int DEFAULT 0 CHECK (balance >= 0));
        CREATE TABLE line (account int REFERENCES account, number int UNIQUE);
        INSERT INTO account SELECT generate_series(1000, 1500); INSERT INTO account VALUES (2, 1000); INSERT INTO line VALUES (2)""")
    c.split("g", "account,line", "s1")
    for name in ("coordinator-1", "coordinator-2"):
        c("dev", "stop", name, "--dir", c.dir)
    decider, owner = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    client.execute("BEGIN; INSERT INTO seen DEFAULT VALUES; NOTIFY decides; INSERT INTO account VALUES (1); INSERT INTO line VALUES (1); COMMIT")
    keys = itertools.count(1000)

    def play(before: str, write: str, statement: str) -> object:
        """Returns the statement's answer."""
        key = next(keys)
        for _ in range(3):  # so that the router knows it for quick
            answer(client, statement.replace("@", "2"))
        for sql in filter(str.strip, before.replace("@", str(key)).split(";")):
            client.execute(sql)
        era, serial = decider.execute("SELECT last_value FROM cleave.era").fetchall()[0][0], (1 << 62) + key
        owner.execute(f"BEGIN; {write}; SELECT pg_advisory_xact_lock({serial}); PREPARE TRANSACTION 'cleave:1:{era:x}:{serial:x}:1:{2**64 - 1:x}:1:shared'".replace("@", str(key)))
        decider.execute("INSERT INTO cleave.decisions VALUES (%s, %s, true, 's1')", (era, serial))
        got = answer(client, statement.replace("@", str(key)))
        if statement.endswith(ELSEWHERE):
            client.execute("COMMIT")
            got = got, owner.execute("SELECT count(*) FROM pg_prepared_xacts").fetchall()
        answer(client, "ROLLBACK")
        client.execute("DELETE FROM line WHERE false")  # whose barrier finishes it
        return got

    wrong = []
    for before, write, statement, expected in TRIES:
        if (got := play(before, write, statement)) != expected:
            wrong.append(f"after {write}, {statement} gave {str(got)[:80]}")
    verdict(not wrong, "\n".join(wrong) or "each statement has shown the other transaction")
