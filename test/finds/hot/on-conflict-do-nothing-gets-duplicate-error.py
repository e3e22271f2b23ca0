#!/usr/bin/python3
"""INSERT ... ON CONFLICT DO NOTHING never gets 23505, and nothing has run that follows an error in its flight."""
import time
from typing import Any

import psycopg
from crowd import SELL, STOCK, Client, compare

SCHEMA = STOCK + "CREATE TABLE buyers (id int PRIMARY KEY)"


def script(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)
    other("BEGIN")
    other("INSERT INTO buyers SELECT 1").result()
    told = shopper(f"{SELL}; INSERT INTO buyers VALUES (1) ON CONFLICT DO NOTHING")
    other("COMMIT").result()
    return "no 23505" if told.result() in ("UPDATE 1", "ERROR 40001") else told.result()


def pipeline(dsn: str) -> Any:
    shopper, other = Client(dsn), Client(dsn)

    def send() -> str:
        try:
            with shopper.conn.pipeline():
                shopper.conn.execute(SELL)
                shopper.conn.execute("INSERT INTO buyers VALUES (%s) ON CONFLICT (id) DO NOTHING", (2,))
        except psycopg.Error as error:
            return "no 23505" if error.sqlstate == "40001" else f"ERROR {error.sqlstate}"
        return "no 23505"

    other("BEGIN")
    other("INSERT INTO buyers SELECT 2").result()
    told = shopper.thread.submit(send)
    time.sleep(0.5)
    other("COMMIT").result()
    return told.result()


def skipped(dsn: str) -> Any:
    """A related slip: what follows the error in the flight has been done, though the client is told that it was skipped."""
    shopper, other = Client(dsn), Client(dsn)
    other("BEGIN")
    other("INSERT INTO buyers SELECT 3").result()
    told = shopper(f"{SELL}; INSERT INTO buyers VALUES (3); PREPARE later AS SELECT 1")
    other("COMMIT").result()
    return "as told" if told.result() == "ERROR 40001" or shopper("PREPARE later AS SELECT 1").result() == "PREPARE" else "the skipped PREPARE has run"


compare(SCHEMA, {"one query string": script, "a pipeline": pipeline, "a statement after the error": skipped})
