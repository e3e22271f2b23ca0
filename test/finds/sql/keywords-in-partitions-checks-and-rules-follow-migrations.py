#!/usr/bin/python3
"""A moved table's rule, and a partitioned one's check, see the transaction's time by CURRENT_TIMESTAMP, also after migrations and in the next store."""
from pair import pair

CHECK = "CONSTRAINT fresh CHECK (at = CURRENT_TIMESTAMP)"
SCHEMA = f"""CREATE TABLE near AS SELECT 1 n; CREATE TABLE a_log (at timestamptz); CREATE TABLE a_inbox (n int);
    CREATE RULE stamp AS ON INSERT TO a_inbox WHERE CURRENT_TIMESTAMP = now() DO ALSO INSERT INTO a_log VALUES (CURRENT_TIMESTAMP);
    CREATE RULE off AS ON INSERT TO a_inbox DO ALSO INSERT INTO a_log VALUES (CURRENT_DATE); ALTER TABLE a_inbox DISABLE RULE off;
    CREATE TABLE a_event (k int, at timestamptz, {CHECK}) PARTITION BY LIST (k);
    CREATE TABLE event_1 PARTITION OF a_event FOR VALUES IN (1) PARTITION BY LIST (k); CREATE TABLE event_1_all PARTITION OF event_1 DEFAULT"""
MIGRATIONS = [
    "CREATE TABLE event_2 PARTITION OF a_event FOR VALUES IN (2)",
    f"CREATE TABLE event_3 PARTITION OF a_event ({CHECK}) FOR VALUES IN (3)",
    "CREATE TABLE a_event_4 (LIKE a_event INCLUDING ALL); ALTER TABLE a_event ATTACH PARTITION a_event_4 FOR VALUES IN (4)",
    "ALTER TABLE a_event ADD CHECK (at::date = CURRENT_DATE)",
    "CREATE RULE again AS ON INSERT TO a_inbox DO ALSO INSERT INTO a_log VALUES (CURRENT_TIMESTAMP)",
]

with pair(SCHEMA + "; CREATE TABLE b_other (n int)") as p:
    for sql in MIGRATIONS:
        p.both(sql)
    for step in ("move", "ga", "--to", "s2"), ("flip", "ga"), ("finish", "ga", "--yes"):
        p.both("BEGIN; SELECT now() FROM near")
        for sql in "INSERT INTO a_event SELECT generate_series(1, 4), now()", "INSERT INTO a_inbox VALUES (1)", "SELECT at = now() FROM a_log":
            p.compare(sql, may_refuse=False)
        p.both("ROLLBACK")
        p.cluster(*step)
    p.finish()
