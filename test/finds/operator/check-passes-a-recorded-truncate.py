#!/usr/bin/python3
"""check and flip pass a recorded reload, which truncates a parent with its moving child. From the flip until `finish` it gets 0A000.

Promise: T2 and K2; sql.md lists this refusal among those for which `cleave check` blocks a move.
Cause: move.refusal (check/traffic.go) asks only the join's planner, and has no rule for TRUNCATE.
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["TRUNCATE customers, orders", "INSERT INTO customers VALUES (1)", "INSERT INTO orders (customer) VALUES (1)", "SELECT pg_sleep(0.3)"]],
      "ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customers")
