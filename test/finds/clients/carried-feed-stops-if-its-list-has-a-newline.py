#!/usr/bin/python3
"""A reader streams two publications, and its list has a newline after the comma, as a list in a configuration file may. PostgreSQL takes any white space there.
`flip --carry-feeds` succeeds, but gives this reader no new slot and no advice, and `cleave status` is quiet. The group's later events are lost to it. A tab does the same.

Breaks P1 and docs/feeds.md ("The reader then gets every committed event in order, over flips"). CONTROL=1 writes a space."""
import re
import subprocess

from feedkit import logical, until
from rig import CONTROL, PG_BIN, answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("""CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (note text PRIMARY KEY);
        CREATE PUBLICATION customer_changes FOR TABLE customers; CREATE PUBLICATION order_changes FOR TABLE orders""")
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "--slot", "search", "--create-slot", "--plugin", "pgoutput"], check=True)
    heard = c.dir.parent / "heard"
    names = "customer_changes," + (" " if CONTROL else "\n") + "order_changes"
    reader = subprocess.Popen([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "--slot", "search", "--start", "--no-loop", "-F", "1", "-s", "1", "-f", heard,
                               "-o", "proto_version=1", "-o", f"publication_names={names}"])
    try:
        app.execute("INSERT INTO orders VALUES ('before')")
        assert until(lambda: b"before" in heard.read_bytes()), "the reader hears nothing"
        done = c("flip", "g", "--carry-feeds", check=False)
        print(said := done.stdout + done.stderr)
        if done.returncode:
            verdict("search" in said or "publication" in said, "the flip was refused")
        app.execute("INSERT INTO orders VALUES ('after')")
        owner = connect(c.primary("s1")["dsn"])
        waiting = [answer(owner, "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL, 'proto_version', '1', 'publication_names', %s)", [slot, publications])
                   for slot, publications in re.findall(r"SUBSCRIPTION (\w+) CONNECTION .* PUBLICATION (.*) WITH", said)]
        status = c.status()
        verdict("after" in str(waiting) or bool(until(lambda: b"after" in heard.read_bytes(), 5)),
                f"expected the next order in the reader's old slot or in one that it is told of, got {len(waiting)} new slots, and the warnings {status['warnings']} {status['problems']}")
    finally:
        reader.kill()
