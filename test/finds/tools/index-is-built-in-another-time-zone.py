#!/usr/bin/python3
"""A function that is declared IMMUTABLE and reads TimeZone gives the same index entries, generated values and checks after a move, or the move is refused.

The zone is the database's, the table's owner's, or one that only the writer had. CONTROL=1 leaves them all at UTC.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

WEST, EAST = ("UTC", "UTC") if CONTROL else ("America/New_York", "Asia/Tokyo")

with cluster(nodes=1, routers=1) as c:
    with connect(c.routers()[0]) as db:
        db.execute(f"ALTER DATABASE app SET TimeZone = '{WEST}'; CREATE ROLE tokyo; ALTER ROLE tokyo SET TimeZone = '{EAST}'")
    db, east = connect(c.routers()[0]), connect(c.routers()[0], options=f"-c TimeZone={EAST}")
    db.execute("""CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
        CREATE TABLE bonuses (id serial PRIMARY KEY, customer int, at timestamptz CHECK (at::date = '2027-01-05'));
        CREATE TABLE keyless (customer int, at timestamptz); CREATE TABLE owned (LIKE keyless); ALTER TABLE owned OWNER TO tokyo;
        CREATE TABLE foreign_writer (LIKE keyless);
        CREATE TABLE sales (id int PRIMARY KEY, at timestamptz, day date GENERATED ALWAYS AS (day_of(at)) STORED)""")
    rows = {"bonuses": (db, "21:00"), "keyless": (db, "21:00"), "owned": (east, "03:00"), "foreign_writer": (east, "03:00")}

    def add(table: str, customer: int) -> object:
        return answer(rows[table][0], f"INSERT INTO {table} (customer, at) VALUES ({customer}, '2027-01-05 {rows[table][1]}')")

    def look() -> list[object]:
        return [answer(db, "SELECT day::text FROM sales ORDER BY id")] + [add(table, customer) for table in rows for customer in (1, 2)]

    for table in rows:
        db.execute(f"CREATE UNIQUE INDEX {table}_daily ON {table} (customer, day_of(at))")
        add(table, 1)
    c("group", "create", "f", "--owner", "g", "--tables", "foreign_writer")
    moved = c("move", "f", "--to", "s1", check=False)
    if moved.returncode == 0:
        c("flip", "f")
    elif "foreign_writer_daily" not in moved.stderr:
        verdict(False, moved.stderr)
    c("group", "create", "g", "--owner", "g", "--tables", "bonuses,keyless,owned,sales")
    c("move", "g", "--to", "s1")
    for table in rows:
        add(table, 2), add(table, 3)
    c("verify", "g")
    db.execute("DELETE FROM keyless WHERE customer = 3; INSERT INTO keyless VALUES (3, '2027-01-05 22:00'); INSERT INTO sales VALUES (1, '2027-01-05 21:00')")
    east.execute("INSERT INTO sales VALUES (2, '2027-01-05 03:00')")
    before = look()
    c("flip", "g")
    c("verify", "g")
    after = look()
    verdict(before == after and set(after[1:]) == {"ERROR 23505"}, f"the generated days and second bonuses were {before}, and after the flip are {after}")
