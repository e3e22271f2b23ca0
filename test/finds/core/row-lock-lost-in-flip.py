#!/usr/bin/python3
"""A flip waits for a row lock that has not entered the table's group: one taken before the table joined the group, and one taken in
dynamic SQL.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, Cluster, answer, cluster, connect, verdict


def deposit_twice(c: Cluster, table: str, lock: str, steps: list[tuple[str, ...]]) -> object:
    """Ann locks and reads the balance. The operator's steps and Bob's deposit get 15 s. Then she writes it back with her own deposit."""
    ann, bob = (connect(dsn) for dsn in c.routers())
    ann.execute("BEGIN")
    balance = answer(ann, lock)[0][0]
    meanwhile = threading.Thread(target=lambda: ([c(*step) for step in steps], answer(bob, f"UPDATE {table} SET balance = balance + 10")))
    meanwhile.start()
    meanwhile.join(15)
    answer(ann, f"UPDATE {table} SET balance = {balance + 1}")
    deposited = 1 if answer(ann, "COMMIT") == "COMMIT" else 0
    meanwhile.join()
    got = answer(bob, f"SELECT balance FROM {table}")
    print(f"{lock}: expected {110 + deposited}, got {got}", flush=True)
    return got == [(110 + deposited,)]


with cluster("shared,s1", nodes=1) as c:
    connect(c.routers()[0]).execute("""CREATE TABLE a (balance int); CREATE TABLE b (id int PRIMARY KEY, balance int); INSERT INTO a VALUES (100); INSERT INTO b VALUES (1, 100);
        CREATE FUNCTION locked_balance(tbl text, id int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE n int; BEGIN EXECUTE format('SELECT balance FROM %I WHERE id = $1 FOR UPDATE', tbl) INTO n USING id; RETURN n; END $$""")
    c("group", "create", "gb", "--owner", "b", "--tables", "b")
    c("move", "gb", "--to", "s1")
    # In the control the lock is in plain sight, and the group exists before it is taken.
    dynamic = deposit_twice(c, "b", "SELECT balance FROM b FOR UPDATE" if CONTROL else "SELECT locked_balance('b', id) FROM b", [("flip", "gb")])
    steps = [("group", "create", "ga", "--owner", "a", "--tables", "a"), ("move", "ga", "--to", "s1"), ("flip", "ga")]
    if CONTROL:
        c(*steps.pop(0))
    early = deposit_twice(c, "a", "SELECT balance FROM a FOR UPDATE", steps)
    verdict(bool(dynamic and early), f"the lock in dynamic SQL held: {dynamic}; the lock from before the group held: {early}")
