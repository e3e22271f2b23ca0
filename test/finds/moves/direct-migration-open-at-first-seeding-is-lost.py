#!/usr/bin/python3
"""A migration that is open on a direct connection when the first move seeds its store reaches that store, or else blocks the flip.

CONTROL=1 sends it through a router.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

TAX = "CREATE OR REPLACE FUNCTION add_tax() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tax := NEW.net * {} / 100; RETURN NEW; END'"

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    db.execute(TAX.format(16) + """; CREATE TABLE invoices (id int PRIMARY KEY, net int, tax int);
        CREATE TRIGGER add_tax BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_tax()""")
    c("group", "create", "g", "--owner", "g", "--tables", "invoices")
    with connect(c.routers()[0] if CONTROL else c.primary("shared")["dsn"]) as migration:
        migration.execute("BEGIN; " + TAX.format(19))
        commit = threading.Timer(8, migration.execute, ["COMMIT"])
        commit.start()
        c("move", "g", "--to", "s1")
        commit.join()
    before = answer(db, "INSERT INTO invoices VALUES (1, 100) RETURNING tax")
    run(c, "flip", "g")
    after = answer(db, "INSERT INTO invoices VALUES (2, 100) RETURNING tax")
    verdict(before == after, f"the tax is {before} before the flip, and {after} after it")
