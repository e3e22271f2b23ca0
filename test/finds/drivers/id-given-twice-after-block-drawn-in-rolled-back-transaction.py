#!/usr/bin/python3
"""A value that nextval or RETURNING has shown is not given again after a failover, although its transaction rolled back: the client
may have stored it in another store. CONTROL=1 lets the log reach the standbys.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, answer, cluster, connect, having_title, send, verdict

NEW_CART = "INSERT INTO carts DEFAULT VALUES RETURNING id"

with cluster("shared,s1", routers=1) as c, ThreadPoolExecutor(1) as pool:
    conn, inserter = connect(c.routers()[0]), connect(c.routers()[0])
    conn.execute("CREATE SEQUENCE ids INCREMENT 50; CREATE TABLE carts (id serial); CREATE TABLE orders (id bigint PRIMARY KEY)")
    c.split("g", "orders", "s1")
    conn.execute("INSERT INTO orders VALUES (0)")
    pids = c.pids(c.primary("shared")["name"])
    senders = having_title(pids, "walsender")
    inserter.execute("BEGIN; SELECT FROM carts")
    if not CONTROL:  # its log no longer gets out, as when its network goes just before it does
        c.paused = senders
        send(senders, signal.SIGSTOP)
    cart = answer(inserter, NEW_CART)
    ending = pool.submit(answer, inserter, "ROLLBACK")
    time.sleep(0.1)
    conn.execute("BEGIN")
    (first,), = conn.execute("SELECT nextval('ids')")
    conn.execute("ROLLBACK")
    conn.execute(f"INSERT INTO orders VALUES ({first})")
    if CONTROL:
        conn.execute("CREATE TABLE flushes_the_log ()")
    send(pids, signal.SIGKILL)
    c.paused = []
    second = answer(connect(c.routers()[0]), "SELECT nextval('ids')")
    ended, next_cart = ending.result(), answer(inserter, NEW_CART)
    verdict(second != [(first,)] and (ended == "ERROR 40001" or next_cart != cart),
            f"order {first} is committed, and the sequence then gave {second}; cart {cart} ended with {ended}, and the next was {next_cart}")
