#!/usr/bin/python3
"""Code that spans stores reads ctid or tableoid of a row variable, which it has filled by SELECT * INTO or from NEW. It gets values that belong
to no row. So an update by that ctid changes nothing, and a trigger that removes a new row's older twins deletes the new row too.
Both are acknowledged, and `check` passes them. CONTROL=1 moves nothing.

Promise: code that spans stores writes the same rows as one PostgreSQL, or is refused.
Cause: rows pass as text, and refuseSystemColumns (cross/routine/values.go) looks only at NEW and OLD themselves.
"""
import sys

sys.dont_write_bytecode = True
from pair import pair
from rig import CONTROL

SCHEMA = """
CREATE TABLE a_cart (sku int, quantity int); CREATE TABLE a_jobs (state text); INSERT INTO a_jobs VALUES ('open'); CREATE TABLE log (entry text);
CREATE FUNCTION keep_newest() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE item record := NEW;
BEGIN DELETE FROM a_cart c WHERE c.sku = item.sku AND c.ctid <> item.ctid; INSERT INTO log VALUES ('cart'); RETURN NULL; END $$;
CREATE TRIGGER keep_newest AFTER INSERT ON a_cart FOR EACH ROW EXECUTE FUNCTION keep_newest();
CREATE FUNCTION take_job() RETURNS void LANGUAGE plpgsql AS $$
DECLARE job a_jobs;
BEGIN
    SELECT * INTO job FROM a_jobs WHERE state = 'open';
    UPDATE a_jobs SET state = 'taken' WHERE ctid = job.ctid;
    INSERT INTO log VALUES ('job');
END $$"""

with pair(SCHEMA, s1="" if CONTROL else "a_*", s2="") as p:
    for sql in ("INSERT INTO a_cart VALUES (7, 1)", "INSERT INTO a_cart VALUES (7, 2)", "SELECT take_job()"):
        p.compare(sql)
    for table in ("a_cart", "a_jobs"):
        p.compare(f"SELECT * FROM {table}", may_refuse=False)
    p.finish()
