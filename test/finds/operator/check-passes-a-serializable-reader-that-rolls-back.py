#!/usr/bin/python3
"""check and flip pass a recorded SERIALIZABLE transaction over both stores, if it only reads and ends in ROLLBACK, as SQLAlchemy's and most pools' readers do. It always gets 0A000 afterwards.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: routers record only transactions that commit.
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT id FROM customers", "SELECT id FROM orders", "ROLLBACK"]])
