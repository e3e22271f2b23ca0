#!/usr/bin/python3
"""A carried feed publishes what the old one did."""
# Needs the newer PostgreSQL.
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    for store in "shared", "s1":
        connect(c.primary(store)["dsn"]).execute("ALTER SYSTEM SET wal_level = logical")
        c("dev", "stop", f"{store}-1", "--dir", c.dir)
    c("dev", "up", "--dir", c.dir)
    app, old, new = connect(c.routers()[0]), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])
    app.execute("""CREATE TABLE item (id int PRIMARY KEY, twice text GENERATED ALWAYS AS ('generated' || id::text) STORED);
        CREATE TABLE item_k (id int PRIMARY KEY, code text NOT NULL); CREATE UNIQUE INDEX k ON item_k (code); ALTER TABLE item_k REPLICA IDENTITY USING INDEX k;
        CREATE TABLE item_p (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE p0 PARTITION OF item_p DEFAULT;
        CREATE PUBLICATION p FOR TABLE item, item_k, item_p WITH (publish_generated_columns = stored)""")
    old.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    def read(conn, suffix):
        return [m[:1] + m[5:] for m in (bytes(m) for m, in conn.execute(f"SELECT data FROM pg_logical_slot_get_binary_changes('s{suffix}', NULL, NULL, 'proto_version', '1', 'publication_names', 'p{suffix}')")) if m[:1] in b"IUD"]
    WRITE = "INSERT INTO item VALUES (1); DELETE FROM item; INSERT INTO item_k VALUES (1, 'code'); DELETE FROM item_k WHERE id = 1; INSERT INTO item_p VALUES (1); DELETE FROM item_p"
    app.execute(WRITE)
    before = read(old, "")
    c("group", "create", "g", "--owner", "g", "--tables", "item*")
    c("move", "g", "--to", "s1")
    flip = threading.Thread(target=lambda: c("flip", "g", "--carry-feeds"))
    flip.start()
    while flip.is_alive():
        assert not read(old, "")
        flip.join(0.2)
    app.execute(WRITE)
    after = read(new, "_g1e1")
    verdict(before == after, f"\nbefore the flip {before}\nafter it        {after}")
