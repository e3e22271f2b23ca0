#!/usr/bin/python3
"""A transaction has tried an insert under a savepoint and rolled it back, and its router is paused during a flip. Its later
prepared reads and foreign key checks see every acknowledged write, or get 40001. The control tries no insert."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

READ = "SELECT balance FROM accounts WHERE id = 1"

with cluster("shared,s1") as c:
    dsns = c.routers()
    writer, client = connect(dsns[0]), connect(dsns[1], prepare_threshold=None)
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0), (4, 0)")
    writer.execute("CREATE TABLE orders (account int REFERENCES accounts)")
    c("group", "create", "accounts", "--owner", "accounts", "--tables", "accounts")
    c("move", "accounts", "--to", "s1")

    def read() -> object:
        return answer(client, "EXECUTE balance")

    client.execute("PREPARE balance AS " + READ)
    client.execute("PREPARE place (int) AS INSERT INTO orders VALUES ($1)")
    client.execute("BEGIN")
    for account in (2, 3):
        read()
        client.execute(f"EXECUTE place ({account})")
        if not CONTROL:
            client.execute("SAVEPOINT s")
            answer(client, "INSERT INTO accounts VALUES (1, 0)")
            client.execute("ROLLBACK TO s")
    read()
    client.execute("EXECUTE place (1)")
    c.pause("router-2")
    c("flip", "accounts")
    c.resume()
    time.sleep(2)

    stale = []

    def write_and_read(balance: int, wait: float) -> None:
        writer.execute(f"UPDATE accounts SET balance = {balance} WHERE id = 1")
        time.sleep(wait)
        got = read()
        print(f"{wait} s after the acknowledgment of balance {balance}, the read got {got}", flush=True)
        if got not in ([(balance,)], "ERROR 40001", "ERROR 25P02"):
            stale.append((balance, got))

    for balance in range(1, 6):
        write_and_read(balance, 0)
    print("the move is paused, so that the old copy falls behind")
    c("pause", "accounts")
    time.sleep(1)
    write_and_read(6, 3)
    print("the delete of account 4 got", answer(writer, "DELETE FROM accounts WHERE id = 4"))
    print("an order for it then got", answer(client, "EXECUTE place (4)"), "and COMMIT", answer(client, "COMMIT"))
    orphans = answer(writer, "SELECT account FROM orders EXCEPT SELECT id FROM accounts")
    verdict(not stale and not orphans, f"expected the acknowledged balance or 40001, and no orphan; got (written, read) {stale} and orphans {orphans}")
