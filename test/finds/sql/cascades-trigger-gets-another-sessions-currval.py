#!/usr/bin/python3
"""A trigger that a cascade between stores fires gets another session's currval, and stores it. No sale or fault is needed.

Each session opens a revision and deletes an order, and the lines' trigger files them under currval of the revisions. Breaks E4, E1 and P7.

Cause: Executor.Cascade sends its queries without QueueAhead, and so without QueueSequenceReset and QueueRecallable. The trigger sees whatever
its pooled connection last drew. CONTROL=1 moves nothing.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    ann, bob, cy = (connect(c.routers()[0]) for _ in range(3))
    ann.execute("""CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
        INSERT INTO orders VALUES (1), (2); INSERT INTO lines TABLE orders;
        CREATE TABLE revisions (id serial, author text); CREATE TABLE history (line int, revision int);
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (OLD.id, currval('revisions_id_seq')); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION log()""")
    if not CONTROL:
        c.split("g", "lines,revisions,history", "s1")
    ann.execute("INSERT INTO revisions (author) VALUES ('ann')")
    bob.execute("INSERT INTO revisions (author) VALUES ('bob')")
    answer(ann, "DELETE FROM orders WHERE id = 1")
    without = answer(cy, "DELETE FROM orders WHERE id = 2")
    filed = ann.execute("SELECT line, author FROM history JOIN revisions ON id = revision ORDER BY 1").fetchall()
    verdict(filed in ([(1, "ann")], []) and without.startswith("ERROR"), f"ann deleted line 1, and cy, who has no revision, got {without} for line 2; the history has {filed}")
