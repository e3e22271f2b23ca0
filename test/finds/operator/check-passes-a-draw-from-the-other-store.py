#!/usr/bin/python3
"""check and flip pass recorded statements that spell nextval of a sequence on the other side of the border. They always get 0A000 afterwards.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: traffic is recorded without its values, and the sequence's name is one. schema.revive (check/traffic.go) makes it '0', and takes that for a temporary table of the first store.
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["INSERT INTO customers (id) VALUES (100 + nextval('orders_id_seq'))"], ["SELECT nextval('customers_id_seq'), nextval('orders_id_seq')"]])
