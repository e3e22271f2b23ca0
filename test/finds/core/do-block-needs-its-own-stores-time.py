#!/usr/bin/python3
"""A transaction that has read now() in one store, and then runs a DO block that reads it in another, succeeds at its first try and sees
one time. Where the block reaches code that cannot be told the time, it gets 40001 and no other time.
"""
import itertools
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

BLOCKS = [
    r"INSERT INTO @ VALUES (now(), '\n')",
    r"EXECUTE 'INSERT INTO @ VALUES (now(), ''\n'')'; PERFORM FROM @",
    r"EXECUTE format($q$ INSERT INTO %I VALUES (CURRENT_TIMESTAMP, '\n') $q$, '@'); PERFORM FROM @",
    r"FOR t IN EXECUTE 'SELECT now()' LOOP INSERT INTO @ VALUES (t, '\n'); END LOOP",
]
KINDS = itertools.count()  # a router remembers what each first statement has needed

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    wrong: list[object] = []
    conn.execute("CREATE TABLE near (at timestamptz, note text); CREATE TABLE far (LIKE near)")
    c.split("g", "far", "s1")

    def play(other: str, table: str, block: str, *right: object) -> None:
        conn.execute(f"BEGIN; SELECT now(), count(*) FROM {other} AS kind{next(KINDS)}")
        got = answer(conn, f"DO $$ DECLARE t timestamptz; BEGIN {block}; END $$".replace("@", table))
        if got == "DO":
            got = answer(conn, f"SELECT at = now(), note FROM {table}")
        conn.execute("ROLLBACK")
        if got not in ([(True, r"\n")], *right):
            wrong.append((table, block, got))

    conn.execute("BEGIN; SELECT now() FROM far")
    if (got := answer(conn, "DO $$ BEGIN EXECUTE 'SELECT now()'; END $$")) != "DO":
        wrong.append(("no table", got))
    conn.execute("ROLLBACK")
    for block in BLOCKS:
        play("far", "near", block)
        play("near", "far", block)
    play("far", "near", r"EXECUTE 'INSERT INTO @ VALUES (' || 'now(), ''\n'')'", "ERROR 40001")
    conn.execute("ALTER TABLE near ALTER at SET DEFAULT now()")
    play("far", "near", r"EXECUTE 'INSERT INTO @ (note) SELECT ''\n'' WHERE now() IS NOT NULL'", "ERROR 40001")
    play("far", "near", r"INSERT INTO @ (note) SELECT '\n' WHERE now() IS NOT NULL", "ERROR 40001")
    verdict(not wrong, f"blocks that failed or saw another time: {wrong}")
