#!/usr/bin/python3
# Judges time.
"""A locker of a hot row whose key has a date runs its earlier inserts before it has the row.

The row then serves about as many orders as with a text key. In the control both tables have text keys.
"""
import sys

sys.dont_write_bytecode = True
from sale import CONTROL, Load, cluster, connect, metric, verdict

SCHEMA = f"""
CREATE TABLE bookings (id bigserial PRIMARY KEY, fan int NOT NULL);
CREATE TABLE guests (booking bigint REFERENCES bookings, n int, PRIMARY KEY (booking, n));
CREATE TABLE payments (booking bigint PRIMARY KEY REFERENCES bookings, amount int NOT NULL);
CREATE TABLE by_text (night text, room int, free int NOT NULL, PRIMARY KEY (night, room));
CREATE TABLE by_date (night {'text' if CONTROL else 'date'}, room int, free int NOT NULL, PRIMARY KEY (night, room));
INSERT INTO by_text VALUES ('2030-05-01', 1, 1000000);
INSERT INTO by_date VALUES ('2030-05-01', 1, 1000000);
"""
ORDER = """BEGIN;
INSERT INTO bookings (fan) VALUES (1) RETURNING id \\gset
INSERT INTO guests VALUES (:id, 1);
INSERT INTO guests VALUES (:id, 2);
UPDATE {} SET free = free - 1 WHERE night = '2030-05-01' AND room = 1 RETURNING free;
INSERT INTO payments VALUES (:id, 80);
COMMIT;
"""

with cluster("shared,s1,s2", nodes=1) as c:
    connect(c.routers()[0]).execute(SCHEMA)
    c.split("rooms", "by_text,by_date", "s1")
    c.split("till", "payments", "s2")
    placed = {"by_text": 0, "by_date": 0}
    for table in list(placed) * 3:
        before = metric(c, "cleave_hot_batch_parts_count")[""]
        got = Load(c.routers(), [(ORDER.format(table), 1)], 0, 8, 4).result()
        placed[table] += len(got.orders)
        print(f"{table}: {got}; {metric(c, 'cleave_hot_batch_parts_count')[''] - before} batches", flush=True)
    verdict(placed["by_date"] > 0.7 * placed["by_text"], f"expected about as many orders for each table, got {placed}")
