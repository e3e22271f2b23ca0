#!/usr/bin/python3
"""A COPY TO that is a whole transaction shows cross-store commits in the one order, as a query does."""
from forks import judge

judge("COPY {t} TO STDOUT", "COPY (SELECT k, n FROM {t}) TO STDOUT", "SET default_transaction_isolation = 'repeatable read'; COPY {t} TO STDOUT")
