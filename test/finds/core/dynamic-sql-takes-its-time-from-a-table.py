#!/usr/bin/python3
"""Dynamic SQL that takes 'now' or a keyword for the time from a table sees its transaction's time, in either store."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

FORMS = {
    "word": "format('INSERT INTO {t} (at) VALUES (%L) RETURNING at', r.word)",
    "quoted": "'INSERT INTO {t} (at) VALUES (' || quote_literal(r.word) || ') RETURNING at'",
    "keyword": "'INSERT INTO {t} (at) VALUES (' || r.keyword || ') RETURNING at'",
}

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    for table in ("near", "far"):
        conn.execute(f"CREATE TABLE {table} (word text, keyword text, at timestamptz)")
        conn.execute(f"INSERT INTO {table} VALUES ('now', 'CURRENT_TIMESTAMP')")
        for name, text in FORMS.items():
            conn.execute(f"""CREATE FUNCTION {table}_{name}() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
                FOR r IN SELECT * FROM {table} WHERE word IS NOT NULL LOOP EXECUTE {text.format(t=table)}; END LOOP; RETURN NULL; END $$""")
    c.split("g", "far", "s1")
    wrong = []
    for table, other in (("far", "near"), ("near", "far")):
        for name in FORMS:
            for _ in range(2):  # a need for the first store's time is learnt at the first try
                conn.execute("BEGIN")
                now = answer(conn, f"SELECT now() AS {table}_{name} FROM {other}")
                called = answer(conn, f"SELECT {table}_{name}()")
                got = answer(conn, f"SELECT max(at) FROM {table}")
                conn.execute("ROLLBACK")
                if "40001" not in str(called):
                    break
            if got != now:
                wrong.append(f"{table}_{name}: expected {now}, got {got}")
    verdict(not wrong, "; ".join(wrong) or "each saw its transaction's time")
