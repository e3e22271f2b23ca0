#!/usr/bin/python3
"""Looks for DDL that makes a keyed table's copies differ, and leaves no doubt that a flip waits for. See journal/bugs/flip-hands-over-an-unchecked-change.md.

Each change of type comes between writes that the relay has yet to see, once on the key and once on another column.
Run it from the project's root: CLEAVE=bin/cleave PORT=20000 /usr/bin/python3 experiments/fence/ddl_that_rewrites_nothing.py
"""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds")
from rig import answer, cluster, connect

WORDS, NUMBERS = ["a ", "B", "c  ", "D ", "e"], [-1, -2, 3, -2147483648, 5]
TIMES, BITS = [f"2020-03-29 0{n}:30:00.12" for n in range(5)], ["001", "010", "011", "100", "101"]
CHANGES = [(old, new, WORDS) for old in ("text", "varchar(9)", "bpchar", "citext", "text COLLATE blind")
           for new in ("text", "varchar", "bpchar", "citext", "word", "text COLLATE blind") if old != new] + [
    ("numeric(12, 2)", "numeric", NUMBERS), ("numeric(12, 2)", "numeric(20, 2)", NUMBERS),
    ("timestamp", "timestamptz", TIMES), ("timestamptz", "timestamp", TIMES), ("time(2)", "time", TIMES), ("timetz(2)", "timetz", TIMES),
    ("interval day", "interval", range(5)), ("bit(3)", "varbit", BITS), ("varbit", '"bit"', BITS), ("cidr", "inet", [f"10.0.0.{n}/32" for n in range(5)]),
    *(("xml", new, [f'<?xml version="1.0"?>\n<a>{n}</a> ' for n in range(5)]) for new in ("text", "varchar", "bpchar"))]
CASES = [(old, new, [f"'{v}'" for v in values], key) for old, new, values in CHANGES for key in "vn" if (old, key) != ("xml", "v")]

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0], prepare_threshold=None)
    db.execute("CREATE EXTENSION citext; CREATE DOMAIN word AS text; CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
    for i, (old, _, v, key) in enumerate(CASES):  # the first row has only the column's fill
        db.execute(f"""CREATE TABLE t{i} AS SELECT 0 n, 0 x; ALTER TABLE t{i} ADD v {old} DEFAULT {v[0]}, ADD PRIMARY KEY ({key});
            INSERT INTO t{i} VALUES (1, 0, {v[1]}), (2, 0, {v[2]})""")
    c("group", "create", "g", "--owner", "g", "--tables", ",".join(f"t{i}" for i in range(len(CASES))))
    c("move", "g", "--to", "s1")
    for i, (old, new, v, key) in enumerate(CASES):
        respelt = f"UPDATE t{i} SET v = 'C' WHERE n = 2;" if v[0] == "'a '" else ""
        db.execute(f"""BEGIN; SET LOCAL timezone = 'Europe/Paris'; DELETE FROM t{i} WHERE n = 1; INSERT INTO t{i} VALUES (3, 0, {v[3]}); {respelt} SET LOCAL timezone = UTC;
            ALTER TABLE t{i} ALTER v DROP DEFAULT, ALTER v TYPE {new}; INSERT INTO t{i} VALUES (4, 0, {v[4]}); COMMIT""")
    print(c("verify", "g", check=False).stdout)
    stores = [connect(c.primary(name)["dsn"], options="-c cleave.relay=on") for name in ("shared", "s1")]
    copies = [(case, *(answer(s, f"SELECT t::text FROM t{i} t ORDER BY n") for s in stores)) for i, case in enumerate(CASES)]
    print(len(CASES), "cases; these differ:", *(found for found in copies if found[1] != found[2] or len(found[1]) != 4), sep="\n")
