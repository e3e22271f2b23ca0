#!/usr/bin/python3
"""A deferred insert's BEFORE trigger commits a row that it must refuse, or stores wrong values, if it reaches code by no plain call.

Breaks C3, C5 and T1. Cause: shape/code.go follows only FuncCall nodes. It does not look at the checks of a variable's domain, or into the
function of a cast or of an IMMUTABLE operator. The rehearsal then runs them on another connection, and the batch copies the row with no trigger.
The last case has its own cause: addBlock puts the WHEN clause inside the block, under the function's search_path. CONTROL=1 leaves the table cold.
"""
from crowd import SELL, STOCK, compare


def table(name: str, body: str, options: str = "", when: str = "") -> str:
    return f"""CREATE TABLE {name} (n int, note text); CREATE FUNCTION on_{name}() RETURNS trigger LANGUAGE plpgsql {options} AS $$ {body} RETURN NEW; END $$;
        CREATE TRIGGER t BEFORE INSERT ON {name} FOR EACH ROW {when} EXECUTE FUNCTION on_{name}();"""


def order(name: str, rows: int = 1) -> list[str]:
    return ["BEGIN", "SET LOCAL app.currency = 'EUR'", SELL, *[f"INSERT INTO {name} VALUES (1)"] * rows, "COMMIT", f"TABLE {name}"]


compare(STOCK + """CREATE FUNCTION is_unused(int) RETURNS bool LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN NOT EXISTS (SELECT FROM coupons WHERE n = $1); END $$;
    CREATE DOMAIN unused AS int CHECK (is_unused(VALUE));
    CREATE TYPE price AS (amount int, currency text);
    CREATE FUNCTION to_price(int) RETURNS price LANGUAGE sql STABLE AS $$ SELECT $1, current_setting('app.currency', true) $$;
    CREATE CAST (int AS price) WITH FUNCTION to_price;
    CREATE FUNCTION show(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT concat($1, current_setting('app.currency', true)) $$;
    CREATE OPERATOR ### (function = show, rightarg = int); CREATE SCHEMA lib;"""
    + table("coupons", "DECLARE code unused; BEGIN code := NEW.n;") + table("casts", "BEGIN NEW.note := NEW.n::price;") + table("operators", "BEGIN NEW.note := ### NEW.n;")
    + table("whens", "BEGIN NEW.note := 'fired';", "SET search_path = lib", "WHEN (current_schema = 'public')"),
    {"domain": order("coupons", 2), "cast": order("casts"), "operator": order("operators"), "when": order("whens")})
