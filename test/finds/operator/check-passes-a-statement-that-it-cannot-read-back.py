#!/usr/bin/python3
"""check blocks a recorded statement that locks or writes two stores, but passes it if it has a cast to varchar(n), the jsonb operator ?, or over 8,000 characters, as an ORM's wide joins do. Each always gets 0A000 after the flip.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: schema.revive (check/traffic.go) replaces every ? in the shape by a string, and the recorder abridges long shapes. judgeStatement takes one that does not parse for one that is not refused.
CONTROL=1 withholds the flip."""
from check_kit import judge

JOIN = "FROM customers c JOIN orders o ON o.customer = c.id"
judge([[f"SELECT o.number::varchar(20) {JOIN} FOR UPDATE"],
       ["WITH c AS (UPDATE customers SET gone = true WHERE profile::jsonb ? 'left' RETURNING id) DELETE FROM orders USING c WHERE customer = c.id"],
       [f"SELECT {', '.join(f'o.number AS order_customer_address_column_{n}' for n in range(220))} {JOIN} FOR UPDATE"]])
