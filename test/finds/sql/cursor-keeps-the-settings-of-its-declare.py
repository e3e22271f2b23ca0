#!/usr/bin/python3
"""A cursor across stores must not go by the settings of its DECLARE, if they have changed before its first FETCH. Breaks T1."""
from pair import pair

SCHEMA = """
CREATE TABLE shop (id int);
CREATE TABLE a_sale (shop int, at timestamptz, tenant text);
CREATE VIEW own_sale AS SELECT * FROM a_sale WHERE tenant = current_setting('app.tenant');
INSERT INTO shop VALUES (1);
INSERT INTO a_sale VALUES (1, '2026-02-03 20:00+00', 'ann'), (1, '2026-02-03 10:00+00', 'bob');
"""
DECLARE = "BEGIN; DECLARE c CURSOR FOR SELECT tenant FROM shop JOIN own_sale s ON s.shop = id WHERE at::date = '2026-02-03'"

with pair(SCHEMA, s2="") as p:
    p.both("SET timezone = UTC; SET app.tenant = ann")
    for setting, felt in (("timezone = 'Asia/Tokyo'", True), ("app.tenant = bob", True), ("statement_timeout = '1min'", False)):
        p.both(f"{DECLARE}; SET LOCAL {setting}")
        p.compare("FETCH ALL c", may_refuse=felt)
        p.both("ROLLBACK")
    p.finish()
