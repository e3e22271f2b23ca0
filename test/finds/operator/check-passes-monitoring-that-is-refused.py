#!/usr/bin/python3
"""check and flip pass a recorded read of pg_sequences, and of a view over pg_stat_user_tables. Both always get 0A000 afterwards.

Promise: T2 and K2; sql.md, "`cleave check` blocks a move for those in the schema or in the traffic that it has seen".
Cause: check does not apply the refusals that begin "once the database is split".
CONTROL=1 withholds the flip."""
from check_kit import judge

judge([["SELECT sequencename, last_value FROM pg_sequences"], ["SELECT * FROM health"]], "CREATE VIEW health AS SELECT relname, n_dead_tup FROM pg_stat_user_tables")
