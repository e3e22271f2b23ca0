#!/usr/bin/python3
"""Code that uses several stores must see a row's columns as they are after a migration, or its statement get 40001.

Its copy runs in the store where the transaction has begun, and its calls in theirs. Those take no lock on the row's table, and so may still have its old row type.
"""
from pair import pair
from rig import CONTROL, answer

SCHEMA = """
CREATE TABLE visits (id int PRIMARY KEY); CREATE TABLE a_orders (id int, price int, paid int); CREATE TABLE b_events (id int, paid int);
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_events VALUES (NEW.id, NEW.paid); RETURN NULL; END $$;
CREATE TRIGGER announce AFTER INSERT ON a_orders FOR EACH ROW EXECUTE FUNCTION announce();
"""
MIGRATIONS = ["SELECT", "SELECT", "ALTER TABLE a_orders ADD tip int DEFAULT 7", "SELECT", "ALTER TABLE a_orders DROP price, ADD tax int DEFAULT 9"]

# The same for a call that is given the whole row, in a store whose table the transaction has locked already, and for a function.
WHOLE = """
CREATE TABLE a_{0} (id int, price int, paid int);
CREATE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO b_events VALUES (NEW.id, (to_jsonb(NEW) ->> 'paid')::int); RETURN NEW; END $$;
CREATE TRIGGER {0} {1} INSERT ON a_{0} FOR EACH ROW EXECUTE FUNCTION {0}();
"""
SCHEMA += WHOLE.format("bills", "AFTER") + WHOLE.format("quotes", "BEFORE") + """
CREATE TABLE a_refunds (id int, price int, paid int);
CREATE FUNCTION refund(n int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE r a_refunds; BEGIN
    INSERT INTO a_refunds (id, paid) VALUES (n, 100) RETURNING * INTO r; INSERT INTO b_events VALUES (r.id, (to_jsonb(r) ->> 'paid')::int); END $$;
"""
CASES = [("INSERT INTO visits VALUES ({})", migration, "INSERT INTO a_orders (id, paid) VALUES ({}, 100)") for migration in MIGRATIONS]
for table in "bills", "quotes", "refunds":
    write = "SELECT refund({})" if table == "refunds" else f"INSERT INTO a_{table} (id, paid) VALUES ({{}}, 100)"
    CASES += [("INSERT INTO b_events VALUES (-1 - {}, 0)", migration.replace("orders", table), write) for migration in MIGRATIONS]

with pair(SCHEMA) as p:
    others = p.connect()
    for n, (first, migration, write) in enumerate(CASES):
        results = []
        for conn, other in zip((p.ours, p.theirs), others):
            if CONTROL:
                other.execute(migration)
            conn.execute("BEGIN")
            conn.execute(first.format(n))
            if not CONTROL:
                other.execute(migration)
            result = answer(conn, write.format(n))
            conn.execute("COMMIT")
            results.append((result, answer(conn, f"SELECT paid FROM b_events WHERE id = {n}")))
        if results[0] != ("ERROR 40001", []):
            p.judge(f"{migration}; {write}", results[1], results[0])
        else:
            print("40001:", migration, write)
    p.finish()
