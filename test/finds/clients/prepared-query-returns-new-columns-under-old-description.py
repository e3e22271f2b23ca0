#!/usr/bin/python3
"""After ALTER TABLE, a prepared query sends no rows of a new shape to a client that holds the old description.

The client behaves as JDBC does with its default settings: it describes the portal of the first run, keeps that description,
and from then on sends only Bind and Execute, in binary where it can. On 0A000 it prepares again. CONTROL=1 leaves the ALTER TABLE out.
"""
import pathlib
import struct
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, cluster, connect, plain, verdict
from wire import SYNC, Client, bind, describe, execute, parse


def read(dsn: str, table: str, change: str, column: str) -> object:
    """What the application gets for a column after the change."""
    admin, client = connect(dsn), Client(dsn)
    admin.execute(f"CREATE TABLE {table} (id int, price bigint, old text, email text); INSERT INTO {table} VALUES (1, 200, 'x', 'a@example.org')")
    for attempt in ("stale", "fresh"):
        replies = client.ask(parse(f"SELECT * FROM {table} WHERE id = $1", attempt, [23]) + bind([1], attempt) + describe() + execute() + SYNC)
        columns = dict(item.split(":") for item in replies[2].removeprefix("columns ").split(","))
        if attempt == "stale" and not CONTROL:
            admin.execute(f"ALTER TABLE {table} {change}")
        replies = client.ask(bind([1], attempt, results=[int(oid != "25") for oid in columns.values()]) + execute() + SYNC)
        if "ERROR 0A000" not in replies:
            break
    if not replies[1].startswith("row "):
        return replies[0], client.errors
    value = client.row[list(columns).index(column)]
    return value.decode() if columns[column] == "25" else struct.unpack({"20": "!q", "701": "!d"}[columns[column]], value)[0]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    dsn, wrong = c.routers()[0], False
    for n, (change, column) in enumerate([
        ("ALTER price TYPE double precision", "price"),
        ("DROP old, ADD phone text DEFAULT '555-0100'", "email"),
        ("ADD phone text", "email"),
    ]):
        got, expected = (read(each, f"t{n}", change, column) for each in (dsn, reference))
        print(f"{column} after {change}: expected {expected}, got {got}", flush=True)
        wrong |= got != expected
    verdict(not wrong, "expected the values that are stored")
