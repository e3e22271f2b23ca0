#!/usr/bin/python3
"""A transaction that locks a hot row and draws none of the orders' ids waits for no open order, and fails none. Ids still show in order."""
import re
import urllib.request
from typing import Any

from crowd import STOCK, Client, heat, run
from rig import cluster, connect, verdict
from turns import until

SCHEMA = STOCK + """INSERT INTO stock SELECT generate_series(2, 400), 1000; ALTER TABLE stock ADD CHECK (qty >= 0);
CREATE TABLE events (id bigserial PRIMARY KEY); CREATE TABLE audit (id bigserial PRIMARY KEY); CREATE TABLE notes (n int)"""
EVENT, LOCK = "INSERT INTO events DEFAULT VALUES", "SELECT FROM stock WHERE id = {} FOR UPDATE; "
rows = iter(range(2, 400))


def guests() -> int:
    page = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
    return sum(map(int, re.findall(r"^cleave_hot_guests_total\S* (\S+)$", page, re.M)))


def amendment(row: int, *rest: str, by: int = 1) -> list[str]:
    return ["BEGIN", "DELETE FROM notes", f"UPDATE stock SET qty = qty - {by} WHERE id = {row} RETURNING qty", *rest]


def play(*rest: str, by: int = 1, direct: str = "", second: bool = False) -> dict[str, Any]:
    """Amends the row of an open order, until that is as a guest, which a slow machine can delay. It may be the amendment's second row."""
    outcome: dict[str, Any] = {}

    def as_guest() -> bool:
        heat(router)
        row, before = next(rows), guests() + second
        for sql in ("BEGIN", f"UPDATE stock SET qty = qty - 1 WHERE id = {row}", EVENT + " RETURNING id"):
            shopper(sql).result()
        if direct:
            outsider(direct.format(row)).result()
        for sql in amendment(400, amendment(row)[-1]) if second else amendment(row, by=by):
            clerk(sql).result()
        amended = [clerk(sql).result() for sql in (rest if guests() > before else ["ROLLBACK"])]
        seen = reader("TABLE events").result()
        placed = shopper("COMMIT").result()
        seen += reader(f"SELECT id FROM events WHERE id > {max(seen, default=[0])[0]}").result()
        outcome.update(order=placed, amendment=amended, missed=len(reader("TABLE events").result()) - len(seen))
        return guests() > before
    until(as_guest, "no amendment was a guest")
    return outcome


with cluster("shared", nodes=1, routers=1) as c:
    router, http = c.routers()[0], c.status()["routers"][0]["http"]
    connect(router).execute(SCHEMA)
    shopper, clerk, reader, outsider = Client(router), Client(router), Client(router), Client(c.primary("shared")["dsn"])
    for _ in range(3):
        heat(router)
        run(router, amendment(1, "COMMIT") * 6)
    retry = "ERROR 40001"
    cases = {
        "a commit": (play("COMMIT"), "COMMIT", ["COMMIT"]),
        "a rollback": (play("ROLLBACK"), "COMMIT", ["ROLLBACK"]),
        "a failed check": (play("COMMIT", by=5000), "COMMIT", ["ROLLBACK"]),
        "an id of its own": (play("INSERT INTO audit DEFAULT VALUES", "COMMIT"), "COMMIT", ["INSERT 0 1", "COMMIT"]),
        "a direct client's lock before it": (play("COMMIT", direct=LOCK + EVENT), retry, ["COMMIT"]),
        "a direct client's update before it": (play("COMMIT", direct="UPDATE stock SET qty = 900 WHERE id = {}; " + EVENT), retry, ["COMMIT"]),
        "a second row": (play("COMMIT", second=True), "COMMIT", ["COMMIT"]),
        "a direct client's lock on its second row": (play("COMMIT", direct=LOCK + EVENT, second=True), retry, ["COMMIT"]),
        "an id that none of its kind has drawn": (play(EVENT, "COMMIT"), "COMMIT", [retry, "ROLLBACK"]),
    }
    wrong = {name: got for name, (got, order, amended) in cases.items() if got != {"order": order, "amendment": amended, "missed": 0}}
    verdict(not wrong, f"these went otherwise: {wrong}")
