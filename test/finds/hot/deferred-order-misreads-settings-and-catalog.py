#!/usr/bin/python3
"""After a hot update, odd calls of current_setting, an empty tsquery and a look at the catalog give one PostgreSQL's answers."""
from typing import Any

from crowd import SELL, STOCK, Client, compare


def storing(column: str, value: str) -> list[str]:
    return ["BEGIN", "SET LOCAL a.b = 'x'", "SET LOCAL a.bc = 'y'", SELL, f"INSERT INTO orders ({column}) VALUES ({value}) RETURNING {column}", "COMMIT"]


def missing_table(dsn: str) -> Any:
    """An order that does not see a table has had the row before the transaction that made it."""
    shopper, clerk = Client(dsn), Client(dsn)
    answers = [shopper(sql).result() for sql in ("BEGIN", SELL, "SELECT to_regclass('counted')")]
    clerk(f"BEGIN; {SELL}; CREATE TABLE counted AS TABLE stock; COMMIT", 2)
    return answers, shopper("COMMIT").result(), clerk("SELECT c.qty - s.qty FROM counted c JOIN stock s USING (id) WHERE id = 1").result()


compare(STOCK + "CREATE TABLE orders (note text, search tsquery)", {
    "a null for missing_ok": storing("note", "current_setting('a.b', NULL)"),
    "a name that is cut short": storing("note", "current_setting('a.bc'::varchar(3))"),
    "an empty tsquery": storing("search", "''"),
    "to_regclass": missing_table,
}, defers=True)
