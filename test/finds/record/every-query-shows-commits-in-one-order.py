#!/usr/bin/python3
"""Cursors, joins and the stricter isolation levels show cross-store commits in the one order too."""
from forks import READ, judge

judge(f"BEGIN; DECLARE c CURSOR FOR {READ}; FETCH ALL c; COMMIT",
      f"BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; {READ}; COMMIT",
      f"BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK {{t}} IN ACCESS SHARE MODE; {READ}; COMMIT",
      f"SET default_transaction_isolation = 'repeatable read'; {READ}",
      "SELECT n FROM {t}, {other}_one WHERE id = 1 ORDER BY k")
