#!/usr/bin/python3
"""Each long IN list of a statement that spans stores gets the type of its own column, even if another has the same text.
The control lists the values in another order the second time."""
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE a_orders (id int PRIMARY KEY, email text, day date);
CREATE TABLE b_users (id int PRIMARY KEY, email citext, seen timestamp, legacy_id text);
INSERT INTO a_orders VALUES (1, 'shop@example.org', '2020-01-01');
INSERT INTO b_users VALUES (1, 'Ann@example.org', '2020-01-01 10:00', '1');
"""


def twice(first: str, word: str, second: str, values: list[str]) -> str:
    lists = [", ".join(f"'{v}'" for v in order) for order in (values, values[::-1] if CONTROL else values)]
    return f"SELECT id FROM a_orders o JOIN b_users u USING (id) WHERE {first} IN ({lists[0]}) {word} {second} IN ({lists[1]})"


with pair(SCHEMA) as p:
    p.compare(twice("o.email", "OR", "u.email", ["ann@example.org"] + [f"u{i}@example.org" for i in range(110)]))
    p.compare(twice("o.day", "AND", "u.seen", [f"{2020 + i}-01-01 10:00" for i in range(110)]))
    p.compare(twice("o.id", "OR", "u.legacy_id", [str(i) for i in range(110)]))
    p.finish()
