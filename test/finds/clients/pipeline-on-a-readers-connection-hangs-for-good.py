#!/usr/bin/python3
# Expected to fail.
"""A connector pipelines its look-ups on a connection that a router passes through to a store, and reads the answers as it sends. Once a few megabytes are on their way in each
direction, the router passes on nothing more. The store's backend stays, with its transaction and locks, even after the client has gone. There is no fault. Breaks B3 and T1.
Cause: feed.deliver in internal/router/front/feeds.go calls uplink.repeatReport, which waits for the mutex that uplink.send holds while it is blocked on the store. The store reads
nothing until its answers are taken. CONTROL=1 sends the same pipeline on an ordinary connection to the router."""
import contextlib
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, cluster, connect, verdict
from wire import SYNC, Client, run

LOOKUPS = 3000
PIPELINE = run("SELECT body FROM documents WHERE id = ANY ($1::int[])", "{" + ",".join(map(str, range(1, 1001))) + "}") * LOOKUPS + SYNC

with cluster("shared", nodes=1, routers=1) as c:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, repeat('text ', 20000))")
    reader = Client(router, timeout=30, **{} if CONTROL else {"options": "--cleave.store=shared"})

    def ask() -> None:
        with contextlib.suppress(OSError):
            for at in range(0, len(PIPELINE), 1 << 16):
                reader.sock.sendall(PIPELINE[at:at + (1 << 16)])

    threading.Thread(target=ask, daemon=True).start()
    answered, last = 0, ""
    with contextlib.suppress(TimeoutError):
        while not (last := reader.next()).startswith("Z"):
            answered += last.startswith("C")
    reader.sock.shutdown(2)
    reader.end()
    store = connect(c.primary("shared")["dsn"])
    freed = until(lambda: not store.execute("SELECT FROM pg_locks WHERE relation = 'documents'::regclass").rowcount, 20)
    verdict(answered == LOOKUPS and freed, f"expected {LOOKUPS} answers and no lock once the client has gone, got {answered} and {'none' if freed else 'a lock'}")
