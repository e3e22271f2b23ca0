#!/usr/bin/python3
"""A product search by a GIN index, joined to a table in another store, fetches both tables whole, and fails with 54000 at 128 MiB.
PostgreSQL reads one row of each. No filter with to_tsvector, to_tsquery or their kin narrows a fetch, although it names its
configuration and so is immutable, and docs/sql.md does not list it among those that narrow nothing. Nor does it list
jsonb_build_object. Breaks Q4. CONTROL=1 moves nothing.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

FILTERS = [
    "to_tsvector('simple', title) @@ websearch_to_tsquery('simple', 'w77')",
    "words @@ plainto_tsquery('simple', 'w77')",
    "traits @> jsonb_build_object('code', 77)",
]


def retried(conn, sql):
    """A noisy machine can give 40001."""
    for _ in range(30):
        if (got := answer(conn, sql)) != "ERROR 40001":
            return got
        time.sleep(1)
    raise RuntimeError("only 40001")


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE goods (id int PRIMARY KEY, title text, words tsvector, traits jsonb, blurb text);
        CREATE INDEX ON goods USING gin (to_tsvector('simple', title)); CREATE INDEX ON goods USING gin (words); CREATE INDEX ON goods USING gin (traits);
        CREATE TABLE shelves (id int PRIMARY KEY, note text)""")
    if not CONTROL:
        c.split("g", "shelves", "s1")
    conn.execute("""INSERT INTO goods SELECT n, 'w' || n, ('w' || n)::tsvector, jsonb_build_object('code', n), repeat('x', 30000) FROM generate_series(1, 5000) n""")
    conn.execute("INSERT INTO shelves SELECT n, repeat('y', 30000) FROM generate_series(1, 5000) n")
    conn.execute("VACUUM ANALYZE goods, shelves")
    search = "SELECT id, length(blurb), length(note) FROM goods JOIN shelves USING (id) WHERE "
    right = [(77, 30000, 30000)]
    assert retried(conn, search + "words @@ 'w77'::tsquery") == right
    got = [retried(conn, search + test) for test in FILTERS]
    verdict(got == [right] * len(FILTERS), f"expected {right} from each search, got {got}")
