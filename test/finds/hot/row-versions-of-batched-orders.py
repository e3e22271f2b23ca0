#!/usr/bin/python3
"""A client that uses xmin as a row's version, or asks for its transaction's id, gets PostgreSQL's answers from a hot table that is under row_versions."""
from typing import Any

from crowd import SELL, STOCK, Client, compare, run

SCHEMA = STOCK + "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE outbox (made xid8 DEFAULT pg_current_xact_id(), txid bigint DEFAULT txid_current())"
VERSION = "SELECT xmin FROM stock WHERE id = 1"


def stale(dsn: str) -> Any:
    shopper, editor = Client(dsn), Client(dsn)
    version = editor(VERSION).result()[0][0]
    for sql in ("BEGIN", SELL, "COMMIT"):
        shopper(sql).result()
    return editor(f"{SELL} AND xmin = '{version}'").result()


def two_editors(dsn: str) -> Any:
    first, second = Client(dsn), Client(dsn)
    edit = f"{SELL} AND xmin = '{first(VERSION).result()[0][0]}'"
    answers = [first("BEGIN").result(), first(edit).result()]
    rest = [second("BEGIN"), second(edit), first("COMMIT"), second("COMMIT")]
    return answers + [a.result() for a in rest]


def crowd(dsn: str) -> Any:
    """Only the last of those who wait for the row together is left with a version that counts."""
    holder, shoppers = Client(dsn), [Client(dsn) for _ in range(4)]
    holder("BEGIN")
    holder("SELECT FROM stock WHERE id = 1 FOR UPDATE")
    versions = [shopper(SELL + " RETURNING xmin", 0.05) for shopper in shoppers]
    holder("ROLLBACK").result()
    return [version.result() for version in versions].count(holder(VERSION).result())


def own(statements: list[str], asks: int, check: str) -> Any:
    def play(dsn: str) -> Any:
        answers = run(dsn, ["BEGIN", *statements, "COMMIT", check])
        return str(answers[1 + asks][0][0]) == str(answers[-1][0][0])
    return play


compare(SCHEMA, {
    "a version from before a batch": stale, "two edits of one version": two_editors, "versions that are returned": crowd,
    "a new row's version": own([SELL, "INSERT INTO orders VALUES (1) RETURNING xmin"], 1, "SELECT xmin FROM orders WHERE id = 1"),
    "one that is read back": own([SELL, "INSERT INTO orders VALUES (2)", "SELECT xmin FROM orders WHERE id = 2"], 2, "SELECT xmin FROM orders WHERE id = 2"),
    "an id asked for after the update": own([SELL, "SELECT pg_current_xact_id()::xid"], 1, VERSION),
    "one asked for before it": own(["SELECT txid_current()", SELL], 0, VERSION),
    "one that may not be assigned": own([SELL, "SELECT txid_current_if_assigned()"], 1, VERSION),
    "one that is stored": ["BEGIN", SELL, "INSERT INTO outbox DEFAULT VALUES", "COMMIT", "SELECT made::xid = xmin, txid::text = xmin::text FROM outbox"],
}, defers=True, row_versions="*")
