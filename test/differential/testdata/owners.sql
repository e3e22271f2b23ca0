CREATE ROLE keeper;
CREATE ROLE analyst;
CREATE ROLE guest;
CREATE SCHEMA private;
CREATE SCHEMA guest AUTHORIZATION guest;
CREATE TYPE state AS ENUM ('new', 'paid');
CREATE TABLE private.customers (id int PRIMARY KEY, name text, card text, reader name);
CREATE TABLE private.invoices (id int PRIMARY KEY, card text, amount numeric, state state, at date, reader name);
INSERT INTO private.customers SELECT i, CASE WHEN i % 2 = 0 THEN 'name ' ELSE 'hidden ' END || i, 'hidden card ' || i,
    CASE WHEN i % 2 = 0 THEN 'guest' END FROM generate_series(1, 20) i;
INSERT INTO private.invoices SELECT i, 'hidden card ' || i % 25, i * 1.5, (enum_range(NULL::state))[1 + i % 2], date '2026-01-01' + i,
    (ARRAY['guest', 'keeper', 'guest'])[1 + i % 3] FROM generate_series(1, 2000) i;
ALTER TABLE private.invoices ENABLE ROW LEVEL SECURITY;
CREATE POLICY callers ON private.invoices TO keeper USING (reader = current_user);
GRANT SELECT ON private.customers, private.invoices TO keeper;
GRANT USAGE ON SCHEMA private TO keeper, analyst;

CREATE VIEW billed AS
    SELECT i.id, c.id AS customer, i.amount, i.state, i.at FROM private.customers c JOIN private.invoices i ON i.card = c.card;
CREATE VIEW mine WITH (security_barrier) AS
    SELECT c.id, c.name, (SELECT sum(amount) FROM private.invoices i WHERE i.card = c.card) AS owed
    FROM private.customers c WHERE c.reader = current_user AND EXISTS (SELECT FROM private.invoices WHERE id = c.id) OR c.id = 2;
CREATE VIEW private.large AS SELECT * FROM billed WHERE amount > 100;
CREATE VIEW totals AS SELECT customer, sum(amount) AS total, count(*) AS n FROM private.large GROUP BY 1;
CREATE VIEW overreach AS SELECT i.id FROM private.customers c, private.invoices i;
ALTER VIEW billed OWNER TO keeper;
ALTER VIEW mine OWNER TO keeper;
ALTER VIEW private.large OWNER TO analyst;
ALTER VIEW totals OWNER TO analyst;
ALTER VIEW overreach OWNER TO analyst;
GRANT SELECT ON billed TO analyst;
GRANT SELECT ON billed, mine, overreach TO guest;
GRANT SELECT (customer, total) ON totals TO guest;

SET ROLE guest;
CREATE TABLE guest.picks (id int PRIMARY KEY, amount numeric);
INSERT INTO guest.picks VALUES (2), (3), (4), (5);
CREATE FUNCTION guest.tell(t text) RETURNS bool LANGUAGE plpgsql IMMUTABLE COST 0.001 AS $$
    BEGIN RAISE NOTICE '%', t; RETURN true; END $$;
CREATE FUNCTION guest.look_around() RETURNS text LANGUAGE sql AS $$
    SELECT string_agg(current_setting(concat('cle', 'ave.join_', s, '_', r), true), ' ') FROM generate_series(0, 5) s, generate_series(0, 5) r $$;
CREATE FUNCTION guest.read_cursor(name refcursor) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE r record; BEGIN FETCH name INTO r; RAISE NOTICE '%', r; EXCEPTION WHEN OTHERS THEN NULL; END $$;
CREATE FUNCTION guest.pry(n int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$
    BEGIN PERFORM guest.read_cursor(concat('cle', 'ave_join_', s)::refcursor) FROM generate_series(0, 2) s; RETURN true; END $$;
RESET ROLE;
ANALYZE;
