#!/usr/bin/python3
"""In a sale, an update that is sent just after a client has locked its row waits for that client, and a cancel finds it there."""
import threading
from typing import Any

from crowd import SELL, STOCK, Client, compare, run


def play(dsn: str) -> dict[str, Any]:
    run(dsn, ["UPDATE stock SET qty = 1e6"])
    over = threading.Event()

    def shop() -> None:
        client = Client(dsn)
        while not over.is_set():
            for sql in ("BEGIN", SELL, "COMMIT"):
                client(sql).result()
    crowd = [threading.Thread(target=shop) for _ in range(6)]
    for thread in crowd:
        thread.start()
    holder, shopper, answers = Client(dsn), Client(dsn), set()
    for _ in range(8):
        over.wait(0.3)
        holder("BEGIN").result()
        shopper("BEGIN").result()
        holder("SELECT FROM stock WHERE id = 1 FOR UPDATE").result()
        update = shopper(SELL, 0.2)
        shopper.conn.cancel()
        answers.add(update.result())
        for client in (holder, shopper):
            client("ROLLBACK").result()
    over.set()
    for thread in crowd:
        thread.join()
    return {"answers": sorted(answers)}


compare(STOCK, {"a cancel": play})
