#!/usr/bin/python3
# Expected to fail.
"""A read-only transaction's update of a hot row is committed, once it has run SET LOCAL default_transaction_read_only = off. Breaks H2."""
from crowd import SELL, STOCK, compare

compare(STOCK, {"an update": [
    "SET default_transaction_read_only = on", "BEGIN", "SET LOCAL default_transaction_read_only = off", "SHOW transaction_read_only", SELL, "COMMIT",
    "SELECT qty FROM stock WHERE id = 1"]})
