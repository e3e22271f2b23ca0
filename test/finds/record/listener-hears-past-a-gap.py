#!/usr/bin/python3
"""A listener is inside a transaction while its router loses a store's notifications for a moment. What it hears before it is
closed must have no gap, or one that resumes from the last that it heard never gets those in the gap."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

FEEDS = "FROM pg_stat_activity WHERE query ~ '^LISTEN|^SELECT .extract.epoch'"

with cluster(nodes=1, routers=1) as c:
    router, direct = c.routers()[0], connect(c.primary("shared")["dsn"])

    def listen():
        conn, heard = connect(router), []
        conn.add_notify_handler(lambda n: heard.append(n.payload))
        conn.execute("LISTEN news")
        return conn, heard

    def pass_on(payload: str) -> None:
        witness, witnessed = listen()
        direct.execute(f"NOTIFY news, '{payload}'")
        while payload not in witnessed:
            witness.execute("SELECT")

    (listener, heard), (idle, _) = listen(), listen()
    listener.execute("BEGIN")
    pass_on("1")
    c.pause("router-1")
    assert answer(direct, "SELECT pg_terminate_backend(pid, 60000) " + FEEDS) == [(True,)]
    direct.execute("NOTIFY news, '2'")
    c.resume()
    while not idle.closed:
        answer(idle, "SELECT")
    pass_on("3")
    listener.execute("COMMIT")
    answer(listener, "SELECT")
    while n := listener.pgconn.notifies():
        heard.append(n.extra.decode())
    verdict(heard == ["1"] and listener.closed, f"expected to hear 1 and be closed, heard {heard}, closed: {listener.closed}")
