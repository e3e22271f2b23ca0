#!/usr/bin/python3
"""check and flip pass recorded joins that get 0A000 afterwards: an ORM's count of children beside a json column, and a batched delete by ctid.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: join.Refusal, which check asks, lacks the refusals that come while the fetches are planned. check even says that they are "kept at this cost".
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["SELECT c.*, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer = c.id WHERE c.id = 1 GROUP BY c.id"],
       ["SELECT o.*, c.profile, count(*) FROM orders o JOIN customers c ON o.customer = c.id GROUP BY o.id, c.id"],
       ["DELETE FROM orders WHERE ctid IN (SELECT o.ctid FROM orders o JOIN customers c ON c.id = o.customer WHERE gone LIMIT 10)"]],
      "ALTER TABLE orders ADD extra json DEFAULT '{}'; INSERT INTO orders (customer) SELECT 1 FROM generate_series(1, 1000); ANALYZE")
