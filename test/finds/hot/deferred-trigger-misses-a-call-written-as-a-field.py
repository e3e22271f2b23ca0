#!/usr/bin/python3
"""A deferred insert's trigger stores wrong values if it calls a function in field notation, as in (NEW).line_number.

The function loses the transaction's SET LOCAL, and does not see the transaction's own earlier rows. Breaks C5 and T1.

Cause: code.judge (shape/code.go) looks only at FuncCall nodes, and this call is an A_Indirection. So the trigger is taken to read
no table and no setting, and the rehearsal runs it on another connection. CONTROL=1 leaves the table cold.
"""
from crowd import SELL, STOCK, compare

compare(STOCK + """CREATE TABLE lines ("order" int, n bigint); CREATE TABLE notes (id int, author text);
    CREATE FUNCTION line_number(lines) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) + 1 FROM lines WHERE "order" = $1."order"';
    CREATE FUNCTION signature(notes) RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('app.user_name', true) $$;
    CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := (NEW).line_number; RETURN NEW; END $$;
    CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.author := (NEW).signature; RETURN NEW; END $$;
    CREATE TRIGGER number BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION number();
    CREATE TRIGGER sign BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION sign()""", {
    "own rows": ["BEGIN", SELL, "INSERT INTO lines VALUES (1)", "INSERT INTO lines VALUES (1)", "COMMIT", "SELECT n FROM lines ORDER BY n"],
    "setting": ["BEGIN", "SET LOCAL app.user_name = 'bob'", SELL, "INSERT INTO notes VALUES (1)", "COMMIT", "TABLE notes"],
})
