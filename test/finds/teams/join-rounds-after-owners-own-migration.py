#!/usr/bin/python3
"""After a team changes a table in its own store, a statement through a router gives one PostgreSQL's answer or is refused, from the moment of that DDL.
One that cannot tell keeps working, and so do all once the stores agree. CONTROL=1 sends the DDL through the router.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "sql"))
from pair import pair
from rig import CONTROL, answer, connect, unwatched

SCHEMA = """CREATE TABLE a_rate (id int PRIMARY KEY, factor numeric(10,2), code varchar(3)); INSERT INTO a_rate VALUES (1, 1.25, 'eur');
    CREATE TABLE bill (id int PRIMARY KEY, rate int, net int, total numeric); INSERT INTO bill SELECT i, 1, 10000 FROM generate_series(1, 500) i;
    CREATE TABLE a_note (id int PRIMARY KEY); INSERT INTO a_note VALUES (1); CREATE TABLE a_log (id int);
    CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1), (2);
    CREATE TABLE a_order (customer int CONSTRAINT fk REFERENCES customer ON DELETE CASCADE); INSERT INTO a_order VALUES (1), (2);
    CREATE DOMAIN amount AS numeric(10,0); CREATE TYPE level AS ENUM ('low', 'high'); CREATE TABLE a_kind (id int, v amount, vs amount[], l level); INSERT INTO a_kind VALUES (1, 1, '{1}', 'low');
    CREATE TABLE a_pair AS SELECT 1 AS id, 10 AS p, 20 AS q; CREATE FUNCTION fee(v int) RETURNS int IMMUTABLE RETURN v; CREATE FUNCTION cut(v int, by int DEFAULT 1) RETURNS int IMMUTABLE RETURN v / by;
    CREATE VIEW billed AS SELECT b.id, net FROM bill b JOIN a_log l ON l.id = b.id;
    CREATE FUNCTION tax(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
    CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', '7', false); RETURN NULL; END $$; ANALYZE"""
WIDEN, JOIN = "ALTER TABLE a_rate ALTER factor TYPE numeric(12,4)", "SELECT {} FROM bill b JOIN {} r ON r.id = b.rate WHERE b.id = 1"
PRICE = "UPDATE bill b SET total = net * factor FROM a_rate r WHERE r.id = b.rate AND b.id = 1 RETURNING total::text"

with pair(SCHEMA, s2="") as p:
    owner = p.ours if CONTROL else connect(p.cluster.primary("s1")["dsn"])
    unseen = __name__ == "unseen" and not CONTROL

    def migrate(ddl: str) -> None:
        unwatched(owner, ddl) if unseen else owner.execute(ddl)
        p.theirs.execute(ddl)

    p.compare(PRICE, may_refuse=False)
    migrate(f"{WIDEN}; UPDATE a_rate SET factor = 1.2549")
    p.compare(PRICE)
    p.compare(JOIN.format("code", "a_rate"), may_refuse=False)
    p.compare(JOIN.format("r::text", "a_rate"))

    for _ in range(3):  # so that the router has seen the tables pass
        p.compare(JOIN.format("r.*", "a_note"), may_refuse=False)
    migrate("ALTER TABLE a_note ADD body text DEFAULT 'new'; CREATE INDEX ON a_note (body)")
    for columns in ("r.*", "*", "body", "to_jsonb(r)"):
        p.compare(JOIN.format(columns, "a_note"))
    p.compare(JOIN.format("r.id", "a_note"), may_refuse=False)
    for sql in (b"SELECT * FROM a_note", b"SELECT body FROM a_note"):
        p.judge("a description", *((c.pgconn.prepare(b"", sql).status, c.pgconn.describe_prepared(b"").nfields) for c in (p.theirs, p.ours)))

    migrate("CREATE TRIGGER enter AFTER INSERT ON a_log EXECUTE FUNCTION enter(); CREATE OR REPLACE FUNCTION tax(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'")
    deadline = time.monotonic() + 90  # a statement in one store looks for no such DDL, which a coordinator must find
    while unseen and answer(owner, "SELECT 1 FROM cleave.strays WHERE object ~ 'a_log'") == [] and time.monotonic() < deadline:
        time.sleep(0.1)
    p.both("INSERT INTO a_log VALUES (1)")
    p.compare("SELECT current_setting('app.tenant', true) FROM bill LIMIT 1", may_refuse=False)
    p.compare(JOIN.format("tax(net)", "a_note"))

    migrate("""ALTER DOMAIN amount RENAME TO old_amount; CREATE DOMAIN amount AS numeric(14,4); ALTER TYPE level RENAME TO old_level; CREATE TYPE level AS ENUM ('high', 'low');
        ALTER TABLE a_kind ALTER v TYPE amount, ALTER vs TYPE amount[], ALTER l TYPE level USING l::text::level; UPDATE a_kind SET v = 1.25, vs = '{1.25}';
        ALTER TABLE a_pair RENAME p TO t; ALTER TABLE a_pair RENAME q TO p; ALTER TABLE a_pair RENAME t TO q;
        CREATE OR REPLACE FUNCTION fee(v int) RETURNS int IMMUTABLE RETURN 2 * v; CREATE OR REPLACE FUNCTION cut(v int, by int DEFAULT 2) RETURNS int IMMUTABLE RETURN v / by""")
    for table, columns in (*(("a_kind", c) for c in ("v::text", "vs::text", "l < 'high'", "net::amount::text", "fee(net)", "cut(net)")), ("a_pair", "r.*")):
        p.compare(f"UPDATE bill b SET rate = 1 FROM {table} r WHERE r.id = b.id RETURNING {columns}")
    p.compare(JOIN.format("r.id", "a_kind"), may_refuse=False)
    p.compare(JOIN.format("p, q", "a_pair"), may_refuse=False)

    p.compare("TABLE billed", may_refuse=False)
    migrate("CREATE OR REPLACE VIEW billed AS SELECT b.id, net + 1 AS net FROM bill b JOIN a_log l ON l.id = b.id")
    p.compare("TABLE billed")

    p.compare("DELETE FROM customer WHERE id = 1", may_refuse=False)
    migrate("ALTER TABLE a_order DROP CONSTRAINT fk")
    p.compare("DELETE FROM customer WHERE id = 2")
    p.compare("TABLE a_order", may_refuse=False)

    p.ours.execute(WIDEN)
    deadline = time.monotonic() + 20
    while answer(p.ours, JOIN.format("factor", "a_rate")) == "ERROR 0A000" and time.monotonic() < deadline:
        time.sleep(0.1)
    p.compare(PRICE, may_refuse=False)
    p.finish()
