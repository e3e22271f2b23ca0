#!/usr/bin/python3
"""A table with a generated tsvector flips while a function that it does not use is replaced again and again. CONTROL=1 replaces it once."""
import pathlib
import subprocess
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    admin, stop = connect(c.routers()[0]), threading.Event()
    admin.execute("""CREATE TABLE doc (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
        INSERT INTO doc SELECT i, md5(i::text) FROM generate_series(1, 40000) i""")
    c("group", "create", "g", "--owner", "g", "--tables", "doc")
    c("move", "g", "--to", "s1")

    def deploy():
        while True:
            admin.execute("CREATE OR REPLACE FUNCTION unrelated() RETURNS int RETURN 1")
            if CONTROL or stop.wait(0.3):
                return

    thread = threading.Thread(target=deploy)
    thread.start()
    try:
        flipped = c("flip", "g", check=False, timeout=30).returncode == 0
    except subprocess.TimeoutExpired:
        flipped = False
    stop.set()
    thread.join()
    verdict(flipped, f"flipped within 30 s: {flipped}")
