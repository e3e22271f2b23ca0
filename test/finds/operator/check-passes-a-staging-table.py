#!/usr/bin/python3
"""check and flip pass a recorded insert into a temporary table LIKE the moved one, and a temporary view of it. Both always get 0A000 afterwards.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: check judges each statement against the permanent catalog, and does not know the defaults or queries of temporary relations.
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["CREATE TEMP TABLE stage (LIKE orders INCLUDING DEFAULTS)", "INSERT INTO stage (customer) VALUES (1)"],
       ["CREATE TEMP VIEW mine AS SELECT * FROM orders", "SELECT count(*) FROM mine"]],
      harmless=["CREATE TEMP TABLE bare (LIKE orders)", "CREATE TEMP VIEW theirs AS SELECT * FROM customers"])
