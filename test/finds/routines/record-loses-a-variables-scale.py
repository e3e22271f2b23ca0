#!/usr/bin/python3
# Expected to fail.
"""A trigger that spans stores selects NEW.total, a numeric(8,2), into a record beside a table's column, and divides that field. PostgreSQL rounds the result
to the field's scale, and the ledger gets 3.33. Through a router it gets 3.3333333333333333. A varchar(3) likewise takes a longer text. There is no fault. Breaks W2 and T1.
Cause: add in internal/cross/routine/call.go sends a variable's type by pg_typeof, which has no modifier, so the call's result has none either.
CONTROL=1 casts the variable to its own type in the query."""
from pair import pair
from rig import CONTROL

SCHEMA = f"""CREATE TABLE a_orders (id int PRIMARY KEY, total numeric(8,2)); CREATE TABLE b_plans (parts int); CREATE TABLE b_ledger (amount numeric);
INSERT INTO b_plans VALUES (3);
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    SELECT NEW.total{"::numeric(8,2)" if CONTROL else ""} AS due, parts INTO r FROM b_plans;
    r.due := r.due / r.parts;
    INSERT INTO b_ledger VALUES (r.due);
    RETURN NULL;
END $$;
CREATE TRIGGER bill AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION bill()"""

with pair(SCHEMA, s2="") as p:
    p.compare("INSERT INTO a_orders VALUES (1, 10)")
    p.compare("SELECT amount::text FROM b_ledger")
    p.finish()
