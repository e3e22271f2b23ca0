#!/usr/bin/python3
"""GRANT and REVOKE in a DO block work on a group that has flipped and is still reversible, under writes, while the first store takes the owner's
generated values because their text search configuration has changed. CONTROL=1 leaves it alone."""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

PLAIN = ("GRANT SELECT (words) ON doc TO reader", "REVOKE ALL ON doc FROM reader")
STATEMENTS = tuple(f"DO $$ BEGIN {sql}; END $$" for sql in PLAIN)

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.routers()[0]
    admin, stop = connect(router), threading.Event()
    admin.execute("""CREATE ROLE reader; CREATE TEXT SEARCH CONFIGURATION ours (COPY = english);
        CREATE TABLE doc (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('public.ours', body)) STORED);
        INSERT INTO doc SELECT generate_series(1, 2000), 'cats'""")
    c("group", "create", "g", "--owner", "g", "--tables", "doc")
    c("move", "g", "--to", "s1")
    c("flip", "g")
    if not CONTROL:
        admin.execute("ALTER TEXT SEARCH CONFIGURATION ours ALTER MAPPING FOR asciiword WITH simple")

    def write():
        writer = connect(router)
        while not stop.is_set():
            writer.execute("UPDATE doc SET body = md5(random()::text)")

    thread = threading.Thread(target=write)
    thread.start()
    failed, end = [], time.monotonic() + 10
    while not failed and time.monotonic() < end:
        answers = [answer(admin, sql) for sql in STATEMENTS]
        failed = [a for a in answers if a.startswith("ERROR")]
    stop.set()
    thread.join()
    verdict(not failed, f"GRANT and REVOKE failed with {failed}")
