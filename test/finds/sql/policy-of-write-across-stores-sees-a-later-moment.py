#!/usr/bin/python3
"""The policy of a table that a statement writes sees the same moment as the rows that it fetches from another store (P4).

An ordinary policy, which looks its user up in a table, must not be refused. CONTROL=1 runs the same against one PostgreSQL.
"""
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

SCHEMA = """CREATE TABLE rates (version int); INSERT INTO rates VALUES (0); CREATE TABLE a_prices AS TABLE rates;
CREATE TABLE quotes (version int); CREATE POLICY fresh ON quotes USING (version = (TABLE rates)); ALTER TABLE quotes ENABLE ROW LEVEL SECURITY;
CREATE TABLE members AS SELECT 'clerk'::name AS who; CREATE TABLE notes (version int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY member ON notes USING (current_user IN (TABLE members));
CREATE TABLE offers AS SELECT 1 AS id, 0 AS version; ALTER TABLE offers ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY;
CREATE TABLE bids (version int); ALTER TABLE bids ENABLE ROW LEVEL SECURITY;
CREATE TABLE asks (version int); ALTER TABLE asks ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION asked() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN EXECUTE 'TABLE ra' || lower('TES') INTO v; RETURN v; END $$;
CREATE POLICY fresh ON asks USING (version = asked());
CREATE TABLE slots AS SELECT 1 AS id; ALTER TABLE slots ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; CREATE POLICY even ON slots USING ((TABLE rates) % 2 = 0);
CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
CREATE TABLE secret AS TABLE rates; CREATE FUNCTION rate() RETURNS int STABLE SECURITY DEFINER LANGUAGE sql AS 'TABLE secret';
CREATE POLICY fresh ON offers USING (true) WITH CHECK (version = rate());
CREATE TABLE large AS SELECT i AS id, 0 AS version, repeat('x', 1800) AS filler FROM generate_series(1, 10000) i; CREATE INDEX ON large (id); GRANT SELECT ON large TO clerk;
CREATE POLICY fresh ON bids USING (version = (SELECT version FROM large WHERE id = 1))"""
PUBLISH = "; ".join(f"UPDATE {table} SET version = version + 1{where}" for table, where in (("rates", ""), ("secret", ""), ("large", " WHERE id = 1"), ("a_prices", "")))
WRITES = {
    "INSERT INTO quotes TABLE a_prices": "INSERT 0 1",
    "UPDATE offers SET version = p.version FROM a_prices p": "UPDATE 1",
    "INSERT INTO bids TABLE a_prices": "INSERT 0 1",
}

with pair(SCHEMA, s2="") as p:
    conn, stop = p.theirs if CONTROL else p.ours, threading.Event()

    def publish() -> None:
        with connect(p.dsns[CONTROL]) as publisher:
            while not stop.is_set():
                publisher.execute(PUBLISH)

    conn.execute("SET ROLE clerk")
    wrong, blocks = {answer(conn, "INSERT INTO notes TABLE a_prices")} - {"INSERT 0 1"}, 0
    writer = threading.Thread(target=publish)
    writer.start()
    until = time.time() + 4
    while time.time() < until and not wrong:
        for sql, tag in WRITES.items():
            wrong |= {answer(conn, sql)} - {tag}
            conn.execute("BEGIN; INSERT INTO notes VALUES (-1)")
            wrong |= {answer(conn, sql)} - {tag}
            blocks += answer(conn, "COMMIT") == "COMMIT"
        wrong |= {answer(conn, "INSERT INTO asks TABLE a_prices")} - {"INSERT 0 1", "ERROR 0A000"}
        conn.execute("BEGIN")
        declared = answer(conn, "DECLARE c CURSOR FOR SELECT p.version % 2 FROM slots s, a_prices p FOR UPDATE OF s")
        wrong |= {str(answer(conn, "FETCH c")) if declared == "DECLARE CURSOR" else declared} - {"[]", "[(0,)]", "ERROR 0A000"}
        conn.execute("ROLLBACK")
    stop.set()
    writer.join()
    kept = answer(conn, "SELECT count(*) FROM notes WHERE version = -1")
    verdict(not wrong and kept == [(blocks,)], f"expected every write to pass its policy, got {wrong or 'that'}; of {blocks} earlier writes in their transactions, {kept} are kept")
