#!/usr/bin/python3
# Judges time.
"""While other clients' long statements are parsed, an INSERT with a 300 kB text waits for them in the router. Its statement_timeout of 500 ms does not fire,
and it succeeds seconds later. On one PostgreSQL it waits for nobody. The control leaves the others out. Breaks E7: 57014 in time passes, and so does quick success.
"""
import threading
import time

from memory import CONTROL, answer, cluster, connect, verdict

with cluster("shared", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    editor = connect(dsn)
    editor.execute("CREATE TABLE reading (a int, b int); CREATE TABLE page (body text); SET statement_timeout = '500ms'")
    loads = [threading.Thread(target=answer, args=(connect(dsn), "INSERT INTO reading VALUES " + ",".join(["(1,2)"] * (250_000 + i)))) for i in range(0 if CONTROL else 3)]
    for load in loads:
        load.start()
    took, got = 0.0, None
    for i in range(1000):
        start = time.monotonic()
        result = answer(editor, f"INSERT INTO page (body) SELECT '{'x' * 300_000}' AS page_{i}")  # no shape that the router has seen
        took, got = max((took, got), (time.monotonic() - start, result), key=lambda pair: pair[0])
        if i >= 5 and not any(load.is_alive() for load in loads):
            break
        time.sleep(0.1)
    verdict(took < 1.5, f"expected an answer or 57014 within about 0.5 s, got {got} after {took:.1f} s")
