#!/usr/bin/python3
"""A store that logs statements does not write the token down after a client's RESET ALL in a transaction that writes two stores. The
control leaves out RESET ALL.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, login
from rig import CONTROL, answer, connect, verdict

with adopted(f"""
    CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}';
    CREATE TABLE here (id int);
    CREATE TABLE there (id int);
    GRANT INSERT ON here, there TO bob""", settings="-c log_statement=all") as c:
    c.split("g", "there", "s1")
    with login(c.router, "bob") as conn:
        for sql in ["BEGIN", "INSERT INTO here VALUES (1)", "RESET ALL", "INSERT INTO there VALUES (1)", "COMMIT"]:
            if not (CONTROL and sql == "RESET ALL"):
                answer(conn, sql)
    token = connect(c.direct).execute("SELECT token FROM cleave.meta").fetchall()[0][0]
    lines = [line.replace(token, "<the token>") for line in (c.data() / "log").read_text().splitlines() if token in line]
    verdict(not lines, f"expected no line with the token in the log of the server, got {lines[:2]}")
