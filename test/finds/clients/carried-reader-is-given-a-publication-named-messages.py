#!/usr/bin/python3
"""A reader streams one publication, whose row filter withholds private rows, with the option `messages` as Debezium sends it. Another publication of the group is called messages.
`flip --carry-feeds` takes the option for that name, and tells the reader to read both. It then gets the rows that its filter withheld.

Breaks docs/feeds.md ("The columns and row filters are those at the flip"). CONTROL=1 calls the other publication chat."""
import re
import subprocess

from feedkit import logical, until
from rig import CONTROL, PG_BIN, answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute(f"""CREATE TABLE posts (note text PRIMARY KEY); CREATE PUBLICATION open_posts FOR TABLE posts WHERE (note <> 'private');
        CREATE PUBLICATION {'chat' if CONTROL else 'messages'} FOR TABLE posts""")
    c("group", "create", "g", "--owner", "g", "--tables", "posts")
    c("move", "g", "--to", "s1")
    subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "--slot", "search", "--create-slot", "--plugin", "pgoutput"], check=True)
    heard = c.dir.parent / "heard"
    reader = subprocess.Popen([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "--slot", "search", "--start", "--no-loop", "-F", "1", "-s", "1", "-f", heard,
                               "-o", "proto_version=1", "-o", "publication_names=open_posts", "-o", "messages=true"])
    try:
        app.execute("INSERT INTO posts VALUES ('before')")
        assert until(lambda: b"before" in heard.read_bytes()), "the reader hears nothing"
        done = c("flip", "g", "--carry-feeds", check=False)
        print((said := done.stdout + done.stderr)[:600])
        if done.returncode:
            verdict("search" in said or "publication" in said, "the flip was refused")
        app.execute("INSERT INTO posts VALUES ('private'), ('after')")
        (slot, publications), = re.findall(r"SUBSCRIPTION (\w+) CONNECTION .* PUBLICATION (.*) WITH", said)
        waiting = str(answer(connect(c.primary("s1")["dsn"]), "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL, 'proto_version', '1', 'publication_names', %s)", [slot, publications]))
        got = [note for note in ("private", "after") if note in waiting]
        verdict(got == ["after"], f"expected ['after'], got {got} from the publications {publications}")
    finally:
        reader.kill()
