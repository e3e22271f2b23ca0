#!/usr/bin/python3
"""On one ordinary server, amcheck fails an index whose keys have changed only in their trailing blanks. See journal/chance.md.

Run it from the project's root: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/limits/padded_keys_fail_amcheck.py
"""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds")
from rig import answer, connect, plain

with plain() as dsn:
    app, reader = connect(dsn), connect(dsn)
    app.execute("CREATE EXTENSION amcheck")
    for deduplicate in ("on", "off"):
        app.execute(f"""CREATE TABLE t (k text NOT NULL); CREATE UNIQUE INDEX t_k ON t (k bpchar_ops) WITH (deduplicate_items = {deduplicate});
            INSERT INTO t SELECT 'k' || i FROM generate_series(1, 3000) i""")
        app.execute("BEGIN; INSERT INTO t SELECT 'x' || i FROM generate_series(1, 3000) i; ROLLBACK")  # room for later
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")  # keeps each key's versions, so that they share an entry
        for _ in range(3):
            app.execute("WITH gone AS (DELETE FROM t RETURNING k) INSERT INTO t TABLE gone")
        app.execute("VACUUM t")
        app.execute("UPDATE t SET k = k || ' '")  # lands between those versions, and so joins their entry
        reader.execute("ROLLBACK")
        print(f"deduplicate_items = {deduplicate}:", answer(app, "SELECT 'whole' FROM bt_index_check('t_k', true)"))
        app.execute("DROP TABLE t")
