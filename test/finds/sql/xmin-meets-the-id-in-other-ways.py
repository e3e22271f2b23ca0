#!/usr/bin/python3
"""A comparison of xmin with the transaction's id, stored by a trigger or passed back by the client, is right or refused. Its use as a row's version goes on."""
from pair import REFUSED, pair
from rig import answer

SCHEMA = """CREATE TABLE a_p (k int PRIMARY KEY, tx bigint, made bigint DEFAULT txid_current(), x float8);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tx := txid_current(); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON a_p FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TABLE a_q (k int PRIMARY KEY, tx bigint, x float8); INSERT INTO a_q VALUES (1, 1, 1)"""

with pair(SCHEMA, s2="") as p:
    p.outrun_other_stores()
    p.both("INSERT INTO a_p (k, x) VALUES (1, 1)")
    for test in ("xmin::text::bigint = tx % 4294967296", "NOT made::text IS DISTINCT FROM xmin::text", "xmin::text IN (SELECT tx::text FROM a_p)"):
        p.compare(f"SELECT count(*) FROM a_p WHERE {test}")
    p.judge("a table that holds ids gives no version", REFUSED, answer(p.ours, "SELECT xmin FROM a_p WHERE k = 1"))
    for sql in ("SELECT k FROM a_q WHERE xmin = (SELECT xmin FROM a_q WHERE tx > 0)", "SELECT k FROM a_q, (SELECT 1 AS xmin) b WHERE b.xmin = x"):
        p.compare(sql, may_refuse=False)
    for mark in "tb":
        p.ours.execute("BEGIN; INSERT INTO a_q (k) VALUES (2)")
        own, version = (p.ours.execute(sql).fetchone()[0] for sql in ("SELECT txid_current()", "SELECT xmin::text::bigint FROM a_q WHERE k = 1"))
        if version != own:
            p.judge("a version", "UPDATE 1", answer(p.ours, f"UPDATE a_q SET x = 2 WHERE k = 1 AND xmin::text::bigint = %{mark}", [version]))
        if (got := answer(p.ours, f"SELECT count(*) FROM a_q WHERE k = 2 AND xmin::text::bigint = %{mark}", [own])) != REFUSED:
            p.judge("its own row", [(1,)], got)
        p.ours.execute("ROLLBACK")
    p.finish()
