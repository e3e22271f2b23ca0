#!/usr/bin/python3
# Expected to fail.
"""An update runs twice if its BEFORE trigger uses another store. It gets 40001 if its condition then picks other rows, and one that picks
at random nearly always does."""
from pair import pair

SCHEMA = """
CREATE TABLE a_coupons (id int PRIMARY KEY, given bool); INSERT INTO a_coupons SELECT generate_series(1, 1000); CREATE TABLE b_log (coupon int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_log VALUES (NEW.id); RETURN NEW; END $$;
CREATE TRIGGER note BEFORE UPDATE ON a_coupons FOR EACH ROW EXECUTE FUNCTION note();
"""

with pair(SCHEMA) as p:
    for _ in range(5):
        p.compare("UPDATE a_coupons SET given = true WHERE id = (SELECT id FROM a_coupons ORDER BY random() LIMIT 1)")
    p.finish()
