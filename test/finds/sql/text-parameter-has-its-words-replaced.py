#!/usr/bin/python3
"""Words such as 'today' stay as they are in a text, and give the transaction's time wherever they are read as one."""
from pair import pair

with pair("""CREATE TABLE fields (kind text, value text, as_date date); CREATE TABLE a_t (at timestamptz); CREATE TABLE b_t (at timestamptz);
        CREATE TABLE b_flags AS SELECT true AS paid""") as p:
    p.both("BEGIN")
    for conn in (p.ours, p.theirs):
        for values in [(b"note", b"ship it today"), (b"note", b"Buy Now!"), (b"date", b"tomorrow")]:
            conn.pgconn.exec_params(b"INSERT INTO fields VALUES ($1::text, $2::text, CASE WHEN $1 = 'date' THEN $2::date END)", values)
    for sql in ["SELECT value, as_date - current_date FROM fields", "COMMIT",
                # A statement of this shape comes first with other words.
                "INSERT INTO b_t VALUES ('today 10:00'::timestamptz)",
                "BEGIN", "INSERT INTO a_t VALUES (now())", "INSERT INTO b_t VALUES ('now'::timestamptz)", "SELECT count(*) FROM a_t JOIN b_t USING (at)",
                "SELECT '10:00 today'::timestamp - current_date, ('{today,tomorrow}'::date[])[2] - current_date, upper('[yesterday,today)'::daterange) - current_date FROM b_flags",
                "COMMIT", "BEGIN", "ALTER TABLE b_flags ALTER paid TYPE timestamptz USING CASE WHEN paid THEN now() END", "SELECT paid = now() FROM b_flags", "COMMIT"]:
        p.compare(sql, may_refuse=False)
    p.finish()
