#!/usr/bin/python3
"""ONLY on a partitioned table finds no row, in a deferring transaction too."""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + "CREATE TABLE events (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE events_rest PARTITION OF events DEFAULT;"

compare(SCHEMA, {
    "a read": ["BEGIN", SELL, "INSERT INTO events VALUES (1, 0)", "SELECT * FROM ONLY events WHERE id = 1", "COMMIT"],
    "an update": ["BEGIN", SELL, "INSERT INTO events VALUES (2, 0)", "UPDATE ONLY events SET n = 7 WHERE id = 2", "COMMIT", "SELECT * FROM events ORDER BY id"],
})
