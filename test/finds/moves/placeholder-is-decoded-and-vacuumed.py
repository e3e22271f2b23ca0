#!/usr/bin/python3
"""PostgreSQL's own work opens a placeholder too, and passes its guard: logical decoding, by a WAL sender and by a function, and autovacuum."""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "tools"))
from ops import adopted, server, until
from rig import PG_BIN, PORT, answer, connect, verdict

with server(PORT + 190, settings="-c wal_level=logical -c autovacuum_naptime=1") as first, adopted() as c:
    direct = connect(first)
    direct.execute("""CREATE TABLE moved (k int PRIMARY KEY, body text); CREATE TABLE stays (k int); CREATE PUBLICATION p FOR TABLE stays;
        CREATE FUNCTION changes() RETURNS SETOF bytea LANGUAGE sql
        AS $$ SELECT data FROM pg_logical_slot_get_binary_changes('polled', NULL, NULL, 'proto_version', '1', 'publication_names', 'p') $$""")
    direct.execute("SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{polled,streamed}'::name[]) name")
    c.init(first)
    c.run()
    c.split("g", "moved", "s1", finish=False)
    db = connect(c.router())
    db.execute("INSERT INTO moved SELECT i, repeat('x', i) FROM generate_series(1, 3000) i")
    c("verify", "g")
    db.execute("TRUNCATE moved; ALTER TABLE moved ADD n int; INSERT INTO moved SELECT generate_series(1, 3000); INSERT INTO stays VALUES (424242)")
    c("verify", "g")
    db.execute("BEGIN; ALTER TABLE stays ADD m int; ALTER TABLE moved ADD m int; INSERT INTO stays VALUES (1, 434343); COMMIT")
    end = answer(direct, "SELECT pg_current_wal_lsn()::text")[0][0]
    stream = subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", first, "-S", "streamed", "--start", "-n", "-E", end, "-f", "-",
                             "-o", "proto_version=1", "-o", "publication_names=p"], capture_output=True, timeout=60)
    got = {"streamed": b"434343" in stream.stdout and not stream.returncode, "polled": "434343" in str(answer(direct, "SELECT encode(changes(), 'escape')")),
           "analyzed": until(lambda: answer(direct, "SELECT autoanalyze_count + autovacuum_count > 0 FROM pg_stat_user_tables WHERE relname = 'moved'") == [(True,)])}
    verdict(all(got.values()), f"{got} {stream.stderr!r}")
