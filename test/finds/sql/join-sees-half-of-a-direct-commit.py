#!/usr/bin/python3
"""A join in a transaction sees half of a direct client's commit, which falls between two cursors of its cut. Breaks P4.

Planning the fetches takes a moment, which gives the commits their place. The second query reads the tables as a view's owner.
"""
import threading

from pair import pair
from rig import connect, verdict

SCHEMA = """
CREATE TABLE shop (id int);
CREATE TABLE a_debit (amount int);
CREATE TABLE a_credit (amount int);
INSERT INTO shop VALUES (1);
INSERT INTO a_debit VALUES (0);
INSERT INTO a_credit VALUES (0);
CREATE FUNCTION slowly() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM pg_sleep(0.005); RETURN true; END $$;
CREATE VIEW balance AS SELECT d.amount + c.amount AS total FROM shop, a_debit d, a_credit c WHERE slowly();
CREATE ROLE clerk;
GRANT SELECT ON balance TO clerk;
"""

with pair(SCHEMA, s2="") as p:
    direct, done = connect(p.cluster.primary("s1")["dsn"]), threading.Event()

    def transfer() -> None:
        while not done.is_set():
            direct.execute("UPDATE a_debit SET amount = amount - 1; UPDATE a_credit SET amount = amount + 1")

    threading.Thread(target=transfer, daemon=True).start()
    totals: dict[str, list[int]] = {"NONE": [], "clerk": []}
    for role in list(totals) * 10:
        p.ours.execute(f"BEGIN; SET LOCAL ROLE {role}")
        totals[role] += p.ours.execute("TABLE balance").fetchone()
        p.ours.execute("COMMIT")
    done.set()
    verdict(not any(map(any, totals.values())), f"expected totals of 0, got {totals}")
