#!/usr/bin/python3
"""In a sale, an insert whose serial id meets an explicit id of the same transaction is answered INSERT 0 1, and COMMIT gets 40001. PostgreSQL gives 23505.

Breaks contract 1 (C3). Cause: unusedIDs (shape/insert.go) looks only at stored rows, and a fresh id makes no claim that hasTaken could compare
with the pending ones. CONTROL=1 leaves the table cold.
"""
from crowd import SELL, STOCK, compare

compare(STOCK + "CREATE TABLE orders (id serial PRIMARY KEY, n int); INSERT INTO orders (n) VALUES (0)", {
    "an explicit id, then the same from the sequence": ["BEGIN", SELL, "INSERT INTO orders VALUES (2, 1)", "INSERT INTO orders (n) VALUES (2)", "COMMIT"],
})
