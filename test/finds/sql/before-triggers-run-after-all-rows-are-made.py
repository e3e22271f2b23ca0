#!/usr/bin/python3
"""PostgreSQL makes a row, fires its BEFORE trigger and stores it, and only then makes the next. With a trigger that uses another store all
rows were made first. So a default that reads its table gave every row the same number, and currval gave each trigger the last row's id."""
from pair import pair

SCHEMA = """
CREATE TABLE b_prices (good int PRIMARY KEY, price int); INSERT INTO b_prices VALUES (1, 10), (2, 20), (3, 30);
CREATE TABLE b_log (n serial PRIMARY KEY);
CREATE TABLE a_counter (n int PRIMARY KEY); INSERT INTO a_counter VALUES (0);
CREATE TABLE a_bills (id serial PRIMARY KEY, good int, number int, price int, seen bigint); CREATE SEQUENCE a_numbers OWNED BY a_bills.number;
CREATE TABLE b_sequels (bill int REFERENCES a_bills);
CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM a_bills';
CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE a_counter SET n = n + 1 RETURNING n';
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
CREATE FUNCTION noisy(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE NOTICE 'given %', n; RETURN n; END $$;
"""
TRIGGER = """CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.price := (SELECT price FROM b_prices WHERE good = NEW.good); {} RETURN NEW; END $$;
CREATE OR REPLACE TRIGGER fill BEFORE INSERT OR UPDATE ON a_bills FOR EACH ROW EXECUTE FUNCTION fill()"""
DRAWS = "INSERT INTO b_log DEFAULT VALUES;"

# What the trigger does, the row's number, and what is returned beside the row.
CASES = [
    ("", "next_number()", "1"),
    ("NEW.seen := (SELECT n FROM a_counter);", "bump()", "1"),
    ("NEW.seen := currval('a_bills_id_seq');", "1", "1"),
    ("NEW.seen := lastval();", "1", "1"),
    ("NEW.seen := nextval('a_bills_id_seq');", "1", "1"),
    ("", "currval('a_bills_id_seq')", "currval('a_bills_id_seq')"),
    (DRAWS, "1", "lastval()"),
    ("", "1", "next_number()"),
]

with pair(SCHEMA) as p:
    for does, number, shown in CASES:
        p.both(TRIGGER.format(does))
        for rows in (f"VALUES (1, {number})", f"VALUES (1, {number}), (2, {number})", f"SELECT good, {number} FROM generate_series(1, 3) good",
                     f"VALUES (generate_series(1, 3), {number})"):
            p.both("DELETE FROM a_bills; DELETE FROM b_log; SELECT setval('a_bills_id_seq', 1); SELECT setval('b_log_n_seq', 1)")
            p.compare(f"INSERT INTO a_bills (good, number) {rows} RETURNING *, {shown}", may_refuse=rows != f"VALUES (1, {number})")
    p.both(TRIGGER.format(DRAWS) + "; DELETE FROM a_bills; DELETE FROM b_log; UPDATE a_counter SET n = 0")
    p.both("SELECT setval('a_bills_id_seq', 1); SELECT setval('b_log_n_seq', 1)")
    p.compare("INSERT INTO a_bills (good, number) SELECT good, twice(good) FROM generate_series(1, 3) good RETURNING *", may_refuse=False)
    p.both("SELECT nextval('a_numbers')")
    p.compare("INSERT INTO a_bills (good, number) VALUES (2, currval('a_numbers')), (3, currval('a_numbers')) RETURNING *", may_refuse=False)
    p.compare("UPDATE a_bills SET number = 0 RETURNING lastval()")

    p.both(TRIGGER.format("INSERT INTO b_sequels VALUES (NEW.number);"))
    p.compare("INSERT INTO a_bills (id, number) VALUES (101, NULL), (102, 101)")
    p.compare("UPDATE a_bills SET number = id", may_refuse=False)
    p.both(TRIGGER.format("DELETE FROM b_sequels WHERE bill = OLD.id; NEW := coalesce(NEW, OLD);").replace("INSERT OR UPDATE", "DELETE"))
    p.compare("DELETE FROM a_bills WHERE good > 1", may_refuse=False)

    p.both(TRIGGER.format(""))
    heard: list[list[str | None]] = [[], []]
    for conn, notices in zip((p.theirs, p.ours), heard):
        conn.add_notice_handler(lambda notice, to=notices: to.append(notice.message_primary))
    p.both("UPDATE a_bills SET number = noisy(good) WHERE good = 1")
    p.judge("an update's notices", *heard)
    p.finish()
