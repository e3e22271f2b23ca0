"""An order that is shown an id after its update, a rival that locks its row, and a reader that pages by id."""
from typing import Any

from crowd import SELL, STOCK, Client

SCHEMA = STOCK + "CREATE TABLE events (id bigserial PRIMARY KEY); INSERT INTO events DEFAULT VALUES;"


def page(dsn: str, rival: str, rivals_dsn: str = "") -> dict[str, Any]:
    shopper, other, reader = Client(dsn), Client(rivals_dsn or dsn), Client(dsn)
    for sql in ("BEGIN", SELL, "INSERT INTO events DEFAULT VALUES RETURNING id"):
        shopper(sql).result()
    done = other(rival, 5)
    seen = reader("SELECT id FROM events ORDER BY id").result()
    shopper("COMMIT").result()  # a 40001 would be right here
    done.result()
    seen += reader(f"SELECT id FROM events WHERE id > {seen[-1][0]}").result()
    return {"events that the reader has missed": reader("SELECT count(*) FROM events").result()[0][0] - len(seen)}
