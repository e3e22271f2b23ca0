#!/usr/bin/python3
"""`cleave check` blocks the flip of each group whose dynamic SQL has been seen to cross its border, however it names the table, and of no other.
The siblings of check-passes-a-trigger-with-dynamic-sql."""
import json
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import cluster, connect, verdict

# For each group: what its trigger runs, and whether that crosses the border.
TRIGGERS = {
    "reads": ("SELECT count(*) FROM tallies", True),
    "inserts": ("INSERT INTO tallies VALUES (2, 0)", True),
    "draws": ("SELECT nextval('numbers')", True),
    "partition": ("INSERT INTO events VALUES (1)", True),
    "writes_parent": ("UPDATE authors SET uses = uses + 1", True),
    "reads_parent": ("SELECT uses FROM authors", True),
    "copied": ("UPDATE tallies SET n = n + 1", True),
    "in_block": ("UPDATE tallies SET n = n + 1", True),
    "own": ("INSERT INTO own_log (author) VALUES (1)", False),  # whose key is checked across the border
    "keyed": ("INSERT INTO keyed_log SELECT g % 2 + 1, 1, g FROM generate_series(1, 9) g", False),  # as are three, one to partitions
    "reads_again": ("SELECT uses FROM authors WHERE id = 1", True),
    "nothing": ("SELECT 1", False),
    "migrated": ("SELECT 1", False),
}
with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute("""CREATE TABLE authors (id int PRIMARY KEY, uses int); INSERT INTO authors VALUES (1, 0), (2, 0); CREATE SEQUENCE numbers;
        CREATE TABLE tallies (id int, n int); INSERT INTO tallies VALUES (1, 0);
        CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE event1 PARTITION OF events FOR VALUES IN (1);
        CREATE TABLE own_log (id serial PRIMARY KEY, author int REFERENCES authors ON DELETE CASCADE);
        CREATE TABLE years (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF years FOR VALUES FROM (0) TO (5);
        CREATE TABLE late PARTITION OF years DEFAULT; INSERT INTO years SELECT generate_series(1, 9);
        CREATE TABLE keyed_log (author int REFERENCES authors, editor int REFERENCES authors, year int REFERENCES years);
        CREATE TABLE jobs (id int); CREATE TABLE targets (id int); CREATE TABLE called (id int);
        CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE convert_from(decode(TG_ARGV[0], 'hex'), 'UTF8'); RETURN NULL; END $$;
        CREATE FUNCTION size_of(t text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE format('SELECT count(*) FROM %I', t) INTO n; RETURN n; END $$""")
    for name, (sql, _) in {**TRIGGERS, "jobs": ("INSERT INTO targets VALUES (1)", True)}.items():
        if name != "jobs":
            conn.execute(f"CREATE TABLE {name} (id serial PRIMARY KEY, author int REFERENCES authors ON DELETE CASCADE)")
        conn.execute(f"CREATE TRIGGER run AFTER INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION run('{sql.encode().hex()}')")
    expected = {name: crosses for name, (_, crosses) in TRIGGERS.items()} | {"targets": True, "called": True}
    for name in expected:
        c("group", "create", name, "--owner", name, "--tables", f"{name},{name}_log" if name in ("own", "keyed") else name)
    conn.execute("DO $$ BEGIN EXECUTE 'INSERT INTO mig' || 'rated (author) VALUES (1)'; END $$")
    for _ in range(6):
        for name in TRIGGERS.keys() - {"copied", "in_block", "reads_again"}:
            conn.execute(f"INSERT INTO {name} (author) VALUES (%s)", [1])
        with conn.cursor().copy("COPY copied (author) FROM STDIN") as rows:
            rows.write_row([1])
        with conn.transaction():
            conn.execute("UPDATE tallies SET n = 0")
            conn.execute("INSERT INTO in_block (author) VALUES (1)")
        with conn.transaction():
            conn.execute("SELECT FROM authors")
            conn.execute("INSERT INTO reads_again (author) VALUES (1), (2)")
        conn.execute("INSERT INTO jobs VALUES (1)")
        conn.execute("SELECT size_of('called')")

    def blocked(group: str) -> bool:
        findings = json.loads(c("check", group, "--to", "s1", "--json", check=False).stdout)["findings"]
        return any("dynamic SQL has used" in f["detail"] and "block" in f["verdict"] for f in findings)

    deadline = time.monotonic() + 40
    while not blocked("called") and time.monotonic() < deadline:  # which ran last
        time.sleep(0.5)
    wrong = {group: not crosses for group, crosses in expected.items() if blocked(group) != crosses}
    verdict(not wrong, f"these were wrongly blocked, or wrongly not: {wrong}")
