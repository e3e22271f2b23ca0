#!/usr/bin/python3
"""PostgreSQL lets a table be set unlogged under a publication of all tables or of a schema. So it is after that feed has been carried, in both stores,
and the table is published again once it is logged. One that a publication names is refused, as there. CONTROL=1 leaves the move out."""
from feedkit import logical
from rig import CONTROL, answer, connect, plain, verdict

SCHEMA = """CREATE SCHEMA other; CREATE TABLE stays (id int); CREATE TABLE "Odd; name" (id int); CREATE TABLE other.stays (id int); CREATE TABLE named (id int);
    CREATE TABLE g_moves (id int); CREATE TABLE g_too (id int); CREATE TABLE other.g_far (id int); CREATE TABLE kept (id int);
    CREATE PUBLICATION everything FOR ALL TABLES; CREATE PUBLICATION some_of_it FOR TABLE named, TABLES IN SCHEMA other"""
STEPS = [
    "ALTER TABLE stays SET UNLOGGED", "ALTER TABLE g_moves SET UNLOGGED", "ALTER TABLE named SET UNLOGGED",
    'alter table if exists only public."Odd; name" add note text, /* for the load */ set\nunlogged',
    "ALTER TABLE kept ADD a int; ALTER TABLE OTHER.Stays SET UNLOGGED; ALTER TABLE other . g_far SET UNLOGGED",
    "ALTER TABLE kept ADD b text DEFAULT 'set unlogged'", "BEGIN; ALTER TABLE g_too SET UNLOGGED; ROLLBACK",
    "DO $$ BEGIN EXECUTE format('ALTER TABLE %I SET %s', 'kept', 'UNLOGGED'); END $$",
    "ALTER TABLE stays SET LOGGED", "ALTER TABLE g_moves SET LOGGED", "ALTER TABLE other.g_far SET LOGGED",
]
PUBLISHED = "SELECT regexp_replace(pubname, '_g1e1$', ''), schemaname::text, tablename::text FROM pg_publication_tables"


def play(conn, stores):
    return [(sql, answer(conn, sql), sorted(row for store in stores for row in store.execute(PUBLISHED))) for sql in STEPS]


with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_level=logical") as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in ours, theirs:
        conn.execute(SCHEMA)
    if not CONTROL:
        c("group", "create", "g", "--owner", "g", "--tables", "g_moves,g_too,other.g_far")
        c("move", "g", "--to", "s1")
        c("flip", "g", "--carry-feeds")
        c("finish", "g", "--yes")
    got, expected = play(ours, [connect(c.primary(store)["dsn"]) for store in ("shared", "s1")]), play(theirs, [theirs])
    wrong = [(a, b) for a, b in zip(got, expected) if a != b]
    verdict(not wrong, f"{len(wrong)} steps differ from one PostgreSQL's: {wrong[:1]}")
