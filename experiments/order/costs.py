#!/usr/bin/python3
"""What each design in tries.patch costs, which applies to 9defb1dc.
One cluster alternates them, by a file that its routers read. See journal/order-of-commits.md.

    CLEAVE=bin/cleave ./costs.py barrier | writes | held | notifications
"""
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/finds"))
from rig import PG_BIN, answer, cluster, connect

SCHEMA = """CREATE TABLE a (id int PRIMARY KEY, owner int, n int); INSERT INTO a SELECT i, i, 0 FROM generate_series(1, 21000) i; CREATE INDEX ON a (owner);
    CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO b TABLE a; CREATE TABLE c (n int); CREATE TABLE d (n int); ANALYZE;
    CREATE TABLE slow (n int); CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE a SET n = 0 WHERE id = 1; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON slow INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""
ROW, UNTOUCHED = "\\set id random(1, 20000)\n", "\\set id random(20001, 21000)\n"
TRANSFER = ROW + "BEGIN;\nUPDATE a SET n = n - 1 WHERE id = :id;\nUPDATE b SET n = n + 1 WHERE id = :id;\nCOMMIT;"
INSERTS = "BEGIN;\nINSERT INTO c VALUES (1);\nINSERT INTO d VALUES (1);\nCOMMIT;"
TRIALS = {  # the designs, and the loads that run together, each with its clients
    "barrier": [(("early", "fresh"), [(script, clients)]) for script in (TRANSFER, INSERTS) for clients in (1, 16)],
    "writes": [(("fresh", "gate", "check"), [(UNTOUCHED + sql, 2), (TRANSFER, 6)])
               for sql in ("UPDATE b SET n = n + 1 WHERE owner = :id", "SELECT FROM b WHERE owner = :id FOR UPDATE")],
    "notifications": [(("fresh", "first"), [("BEGIN;\nINSERT INTO d VALUES (1);\nNOTIFY news;\nCOMMIT;", clients)]) for clients in (1, 8)],
}


def play(dsn: str, loads: list[tuple[str, int]], folder: pathlib.Path) -> str:
    jobs = []
    for i, (script, clients) in enumerate(loads):
        (folder / str(i)).write_text(script + "\n")
        jobs.append(subprocess.Popen([f"{PG_BIN}/pgbench", "-n", "-M", "extended", "-f", folder / str(i), "-c", str(clients), "-T", "2", dsn], stdout=subprocess.PIPE, text=True))
    said = [re.search(r"failed transactions: (\d+)(?:.*tps = (\d+))?", job.communicate()[0], re.S) for job in jobs]
    return " beside ".join(f"{found[2] or 0}/s" + f" ({found[1]} failed)" * (found[1] != "0") for found in said if found)


def held(dsn: str, switch: pathlib.Path) -> None:
    """A commit's deferred trigger holds the gate, and waits for a row of the transaction that writes."""
    writer, other = connect(dsn), connect(dsn)
    for design in ("fresh", "gate") * 3:
        switch.write_text(design)
        writer.execute("BEGIN; UPDATE a SET n = 1 WHERE id = 1")
        other.execute("BEGIN; UPDATE a SET n = 1 WHERE id = 2; INSERT INTO slow VALUES (1); UPDATE b SET n = 1 WHERE id = 2")
        commit = threading.Thread(target=other.execute, args=["COMMIT"])
        commit.start()
        time.sleep(1)
        print(f"  {design}:", answer(writer, "UPDATE b SET n = 1 WHERE owner = 20001"), flush=True)
        writer.execute("ROLLBACK")
        commit.join()


with tempfile.TemporaryDirectory() as scratch:
    switch = pathlib.Path(scratch, "design")
    os.environ["ORDER_TRY"] = str(switch)
    with cluster(routers=1) as c:
        router = c.routers()[0]
        connect(router).execute(SCHEMA)
        c.split("g", "b,d", "s1")
        time.sleep(11)  # the schema's mark
        if "held" in sys.argv:
            held(router, switch)
        for designs, loads in (trial for name in sys.argv[1:] for trial in TRIALS.get(name, [])):
            print(loads)
            play(router, loads, switch.parent)
            seen: dict[str, list[str]] = {design: [] for design in designs}
            for design in designs * 3:
                switch.write_text(design)
                time.sleep(0.2)
                seen[design].append(play(router, loads, switch.parent))
            for design, runs in seen.items():
                print(f"  {design}: {', '.join(runs)}", flush=True)
