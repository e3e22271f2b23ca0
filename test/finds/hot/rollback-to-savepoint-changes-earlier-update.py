#!/usr/bin/python3
"""ROLLBACK TO leaves an update from before the savepoint as the client has read it."""
from crowd import STOCK, compare, run

READ = "SELECT token FROM stock WHERE id = 1"


def play(dsn: str) -> dict[str, bool]:
    answers = run(dsn, ["BEGIN", "UPDATE stock SET qty = qty - 1, token = gen_random_uuid() WHERE id = 1",
                        "SAVEPOINT a", READ, "ROLLBACK TO a", "COMMIT", READ])
    print(f"  read {answers[3]}, then {answers[5]}, stored {answers[6]}")
    return {"what was read is stored": answers[5] == "ERROR 40001" or answers[3] == answers[6]}


compare(STOCK + "ALTER TABLE stock ADD token uuid", {"a new token": play})
