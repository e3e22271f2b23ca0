CREATE TYPE state AS ENUM ('new', 'paid', 'sent');
CREATE TYPE pair AS (n float8, s state);
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
CREATE TABLE customers (id int PRIMARY KEY, name varchar(20), city text COLLATE "C", score float8, profile jsonb);
CREATE TABLE orders (id bigint PRIMARY KEY, customer int, state state, total numeric(9, 2), at timestamptz);
CREATE TABLE lines (order_id bigint, n smallint, qty positive, PRIMARY KEY (order_id, n));
CREATE TABLE notes (order_id bigint, body text);
CREATE TABLE events (order_id bigint, day int) PARTITION BY RANGE (day);
CREATE TABLE events_early PARTITION OF events FOR VALUES FROM (0) TO (5);
CREATE TABLE events_late PARTITION OF events DEFAULT;
CREATE TABLE invoices (id serial PRIMARY KEY, order_id bigint, amount numeric, customer int);
CREATE TABLE ledger (id int PRIMARY KEY, filler text);
CREATE TABLE secrets (customer int PRIMARY KEY, reader name, word text);
CREATE TABLE oddities (id int PRIMARY KEY, "Mixed Case" char(5), f float8, fs float8[], ats timestamptz[], span interval,
    raw bytea, doc json, pair pair, states state[], grid int[][], ip inet, during int4range, bits bit(3), u uuid, cash money,
    spot point, yes boolean, twice int GENERATED ALWAYS AS (id * 2) STORED);

INSERT INTO customers SELECT i, 'name ' || i, (ARRAY['Oslo', 'oslo', 'Zürich', NULL])[1 + i % 4], i / 3::float8,
    jsonb_build_object('order', i) FROM generate_series(1, 20) i;
INSERT INTO orders SELECT i, nullif(i % 25, 0), (enum_range(NULL::state))[1 + (i - 1) % 3], i * 1.5,
    timestamptz '2026-01-01 00:00Z' + i * interval '7 hours' FROM generate_series(1, 200) i;
INSERT INTO lines SELECT i, n, i % 4 + n FROM generate_series(1, 150) i, generate_series(1, 2) n;
INSERT INTO notes SELECT i % 10, 'note ' || i % 20 FROM generate_series(1, 40) i;
INSERT INTO events SELECT i, i % 10 FROM generate_series(1, 50) i;
INSERT INTO invoices (order_id, amount, customer)
SELECT nullif(i % 120, 7), i, i % 25 FROM generate_series(1, 160) i WHERE i % 5 <> 0 ORDER BY i;
INSERT INTO secrets VALUES (1, 'clerk', 'a'), (2, 'app', 'b'), (3, 'clerk', 'c');
INSERT INTO oddities VALUES
    (1, 'ab', 1 / 3::float8, ARRAY[1 / 3::float8], '{2026-01-01 07:00Z}', '-1 day +2 hours', '\x00ff', '{"a":  1}', '(0.1,paid)',
     '{new,NULL}', '{{1,2},{3,4}}', '10.0.0.1', '[1,5)', '101', '00000000-0000-0000-0000-000000000001', 5, '(1,2)', true),
    (2, 'a"\,', 'NaN', '{}', '[0:0]={infinity}', '1 mon', '', 'null', '(,)', '{}', '{}', '::1/64', 'empty', NULL, NULL, NULL, NULL, false);
INSERT INTO oddities (id) VALUES (3);

CREATE VIEW paid AS SELECT * FROM orders WHERE state = 'paid';
CREATE VIEW billed AS
    SELECT o.id, o.customer, o.at, i.amount, i.id AS invoice FROM orders o LEFT JOIN invoices i ON i.order_id = o.id;
CREATE VIEW spending (who, name, spent) AS
    SELECT c.id, c.name, sum(b.amount) FROM customers c JOIN billed b ON b.customer = c.id GROUP BY c.id;
CREATE VIEW my_secrets WITH (security_invoker) AS
    SELECT c.name, s.word FROM customers c JOIN secrets s ON s.customer = c.id;
CREATE MATERIALIZED VIEW cities AS SELECT city, count(*) FROM customers GROUP BY 1;
CREATE FUNCTION owed(o bigint) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM invoices WHERE order_id = o';
CREATE FUNCTION line_count(o bigint) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM lines WHERE order_id = o';
CREATE FUNCTION label(c customers) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT c.name || c.city';

CREATE SCHEMA archive;
CREATE TABLE archive.orders AS SELECT id, total FROM orders WHERE id % 9 = 0;
CREATE VIEW numbered WITH (security_barrier) AS SELECT c.id, n.body FROM customers c JOIN notes n ON n.order_id = c.id WHERE c.name = 'nobody';
CREATE FUNCTION owes(o bigint, bound numeric) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT sum(amount) > $2 FROM invoices WHERE order_id = o';
CREATE OPERATOR ### (FUNCTION = owes, LEFTARG = bigint, RIGHTARG = numeric);
CREATE FUNCTION loosely(a bigint, b bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN a IS NULL OR a > b;
CREATE OPERATOR @> (FUNCTION = loosely, LEFTARG = bigint, RIGHTARG = bigint);

CREATE ROLE clerk;
GRANT SELECT ON orders, invoices, secrets, my_secrets, billed TO clerk;
GRANT SELECT (id, name) ON customers TO clerk;
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON secrets USING (reader = current_user);
ANALYZE;
