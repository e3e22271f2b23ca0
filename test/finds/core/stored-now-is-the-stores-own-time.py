#!/usr/bin/python3
"""The text 'now', stored in a table and cast to a time, is the transaction's one now() in every store. 0A000 or 40001 would be right
too. Other casts keep their values, names and types.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE near (n int, said text); INSERT INTO near VALUES (1, 'now'); CREATE DOMAIN label AS varchar(20);
    CREATE TABLE far (n int, word text, short label, fixed char(8), doc jsonb, words text[], at timestamptz, day text);
    INSERT INTO far VALUES (1, 'now', ' NOW', 'now', '{"at": "now"}', '{now}', '2001-02-03 04:05Z', '2002-03-04');
    CREATE UNIQUE INDEX ON far (((at AT TIME ZONE 'UTC')::date))"""
NOW = ["word", "short", "fixed", "(doc ->> 'at')", "words[1]", "unnest(words)", "lower('NO' || 'W')", "(SELECT word)", "coalesce(word, day)", "nullif(word, '')",
       "CASE n WHEN 1 THEN word END", "CASE n WHEN 0 THEN day ELSE word END", "max(word)", "word::varchar",
       "(SELECT short FROM far UNION SELECT short FROM far)", "(SELECT * FROM (SELECT word FROM far) f)", "(VALUES (word))", "(SELECT words)[1]"]
QUERIES = [f"SELECT {value}::timestamptz FROM far" for value in NOW] + [
    "SELECT timestamptz(word) FROM far", "SELECT w::timestamptz FROM (SELECT word AS w FROM far) f GROUP BY w::timestamptz",
    "SELECT word::timestamptz FROM far JOIN near USING (n) WHERE word::timestamptz = said::timestamptz",
    "UPDATE far SET n = 1 WHERE word::timestamptz = now() RETURNING word::timestamptz",
    "SELECT day::date, moment::date, ('to' || 'morrow')::date - current_date, ('[' || word || ',)')::tstzrange @> now() FROM far, LATERAL (SELECT at AS moment) m",
    "INSERT INTO far (at) SELECT day::timestamptz FROM far ON CONFLICT (((at AT TIME ZONE 'UTC')::date)) DO NOTHING RETURNING at::date",
    "DECLARE c CURSOR FOR SELECT word::timestamptz FROM far WHERE n = 1", "FETCH c", "SELECT doc::text::date FROM far",
]


def play(dsn: str) -> list[object]:
    conn = connect(dsn)
    conn.execute("BEGIN")
    now = conn.execute("SELECT now() FROM near").fetchall()[0][0]
    told: list[object] = []
    for sql in QUERIES[:-1]:
        rows = conn.execute(sql)
        told.append([(c.name, c.type_code) for c in rows.description or []] + [["now" if v == now else v for v in row] for row in rows.description and rows or []])
    return told + [answer(conn, QUERIES[-1])]


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    for dsn in (c.routers()[0], reference):
        connect(dsn).execute(SCHEMA)
    c.split("g", "far", "s1")
    wrong = [case for case in zip(QUERIES, play(reference), play(c.routers()[0])) if case[1] != case[2]]
    verdict(not wrong, f"statements that differ, with the expected answer and cleave's: {wrong}")
