#!/usr/bin/python3
"""Code that compares a row's xmin with its transaction's id, to tell its own rows, blocks a move, and is refused after one.

CONTROL=1 moves nothing.
"""
from pair import pair
from rig import CONTROL

SCHEMA = """CREATE TABLE a_prices (sku int PRIMARY KEY, price int);
INSERT INTO a_prices VALUES (1, 10), (2, 20);
CREATE TABLE versioned (sku int PRIMARY KEY, changes int);
CREATE FUNCTION versioning() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.xmin::text <> (txid_current() % (2^32)::bigint)::text THEN
        NEW.changes := OLD.changes + 1;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER versioning BEFORE UPDATE ON versioned FOR EACH ROW EXECUTE FUNCTION versioning()"""

with pair(SCHEMA, "" if CONTROL else "a_*", "") as p:
    p.both("CREATE VIEW stamped AS SELECT sku, xmin AS stamp FROM a_prices")
    for sql in ("DELETE FROM a_prices WHERE NOT xmin = pg_current_xact_id()::xid", "SELECT sku FROM stamped WHERE stamp = pg_current_xact_id()::xid",
                *(f"SELECT count(*) FROM a_prices p WHERE {column} = pg_current_xact_id()::xid" for column in ("(p).xmin", "xmax"))):
        p.both("BEGIN; INSERT INTO a_prices VALUES (3, 30); SELECT FROM a_prices FOR UPDATE")
        p.compare(sql)
        p.both("ROLLBACK")
    if not CONTROL:
        p.cluster("group", "create", "v", "--owner", "v", "--tables", "versioned")
        p.judge("the move is blocked for xmin", True, "xmin" in (done := p.cluster("move", "v", "--to", "s1", check=False)).stdout + done.stderr and done.returncode != 0)
    p.finish()
