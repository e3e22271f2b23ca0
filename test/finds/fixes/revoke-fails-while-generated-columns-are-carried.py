#!/usr/bin/python3
"""GRANT and REVOKE work on a moving table with a generated tsvector, under writes, after an unrelated function is created. CONTROL=1 creates none."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    admin, stop = connect(router), threading.Event()
    admin.execute("""CREATE ROLE reader; CREATE TABLE doc (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
        INSERT INTO doc SELECT generate_series(1, 2000), 'cats'""")
    c("group", "create", "g", "--owner", "g", "--tables", "doc")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        admin.execute("CREATE FUNCTION unrelated() RETURNS int RETURN 1")

    def write():
        writer = connect(router)
        while not stop.is_set():
            writer.execute("UPDATE doc SET body = md5(random()::text)")

    thread = threading.Thread(target=write)
    thread.start()
    failed, end = [], time.monotonic() + 20
    while not failed and time.monotonic() < end:
        answers = [answer(admin, sql) for sql in ("GRANT SELECT (words) ON doc TO reader", "REVOKE ALL ON doc FROM reader")]
        failed = [a for a in answers if a.startswith("ERROR") and a not in ("ERROR 40001", "ERROR 40P01")]
    stop.set()
    thread.join()
    verdict(not failed, f"GRANT and REVOKE failed with {failed}")
