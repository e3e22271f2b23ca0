#!/usr/bin/python3
"""No message to a client has the token, even after a deferred trigger has turned debug_print_plan on. The script only compares the
messages with the token. The control leaves out SET CONSTRAINTS.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
import re

from roles import PASSWORD, everywhere, login
from rig import CONTROL, answer, cluster, verdict


def constants(message: str) -> list[bytes]:
    """A printed plan gives each constant as a list of bytes."""
    return [bytes(int(n) % 256 for n in numbers.split()) for numbers in re.findall(r":constvalue\s+\d+\s+\[([^\]]*)\]", message)]


with cluster("shared,s1", nodes=1) as c:
    router = c.routers()[0]
    everywhere([router], f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO ann")
    everywhere([router], """
        CREATE TABLE here (id int);
        CREATE TABLE there (id int);
        CREATE FUNCTION show_plans() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            SET LOCAL debug_print_plan = on;
            SET LOCAL debug_pretty_print = off; -- which would break lines inside numbers
            SET LOCAL client_min_messages = log;
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER show_plans AFTER INSERT ON here INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION show_plans();
        CREATE CONSTRAINT TRIGGER show_plans AFTER INSERT ON there INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION show_plans()""", "ann")
    c.split("g", "there", "s1")
    token = c("psql", "shared", "--", "-Atc", "SELECT token FROM cleave.meta").stdout.strip()
    assert len(token) >= 16

    messages: list[str] = []
    with login(router, "ann") as conn:
        conn.add_notice_handler(lambda n: messages.append(f"{n.message_primary} {n.message_detail}"))
        for sql in ["BEGIN", "INSERT INTO here VALUES (1)", "INSERT INTO there VALUES (1)", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT"]:
            if not (CONTROL and sql.startswith("SET")):
                answer(conn, sql)
    showing = sum(token in m or any(token.encode() in value for value in constants(m)) for m in messages)
    verdict(showing == 0, f"expected no message with the token, got {showing} of {len(messages)}")
