#!/usr/bin/python3
"""CREATE TABLE (LIKE t INCLUDING ALL) has t's indexes in every store, although t is being copied and has been vacuumed. CONTROL=1 leaves
the move out.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run, until
from rig import CONTROL, answer, cluster, connect, verdict

SPELLINGS = [
    'CREATE TABLE copy_1 (LIKE "Tab" INCLUDING ALL)',
    'create table copy_2 (like public.U&"\\0054ab" including indexes)',
    "DO $$ BEGIN CREATE TABLE a (); PERFORM dynamic(); END $$",
]
INDEXES = "SELECT indexname FROM pg_indexes WHERE tablename LIKE 'copy%' ORDER BY 1"

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute('CREATE TABLE "Tab" (id int PRIMARY KEY, u int UNIQUE) WITH (fillfactor = 10); INSERT INTO "Tab" SELECT i, i FROM generate_series(1, 20000) i')
    db.execute("""CREATE FUNCTION dynamic() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE copy_3 (LIKE %I INCLUDING ALL)', 'Tab'); END $$""")
    c("group", "create", "g", "--owner", "g", "--tables", '"Tab"')
    if CONTROL:
        verdict(answer(db, SPELLINGS[0]) == "CREATE TABLE", "without a move")
    owner, follower = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1"))
    moving = threading.Thread(target=run, args=[c, "move", "g", "--to", "s1", "--rows-per-second", 1], kwargs={"timeout": 300}, daemon=True)
    moving.start()
    assert until(lambda: follower.execute("SELECT count(*) FROM pg_index WHERE NOT indisready").fetchall() == [(2,)], 120)
    for sql in SPELLINGS:
        follower.execute('VACUUM "Tab"')  # as the mover does behind a faster copy
        print(sql, answer(db, sql))
    expected, got = answer(owner, INDEXES), answer(follower, INDEXES)
    c("throttle", "g", 0)
    moving.join()
    verdict(len(expected) == 6 and got == expected and run(c, "flip", "g"), f"the owner has {expected}, and the follower {got}")
