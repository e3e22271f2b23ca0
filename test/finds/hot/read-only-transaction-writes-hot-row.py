#!/usr/bin/python3
"""A read-only transaction's update of a hot row fails, also after SET LOCAL default_transaction_read_only = off."""
from crowd import SELL, STOCK, compare

compare(STOCK, {"an update": [
    "SET default_transaction_read_only = on", "BEGIN", "SET LOCAL default_transaction_read_only = off", "SHOW transaction_read_only", SELL, "COMMIT",
    "SELECT qty FROM stock WHERE id = 1"]})
