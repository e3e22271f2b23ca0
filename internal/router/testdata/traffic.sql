-- Tables orders, notes and audited move to another store.
CREATE TABLE products (id int PRIMARY KEY, name text);
CREATE TABLE customers (id int PRIMARY KEY, name text);
CREATE TABLE stock (id int PRIMARY KEY, available int);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer int REFERENCES customers, placed timestamptz DEFAULT now());
CREATE TABLE notes (id bigserial PRIMARY KEY, body text);
CREATE TABLE audited (id int PRIMARY KEY, changed timestamptz);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.changed = now(); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION count_of(name text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || name INTO n; RETURN n; END $$;
INSERT INTO products VALUES (1, 'a'), (2, 'b');
INSERT INTO customers VALUES (1, 'a'), (2, 'b');
INSERT INTO stock VALUES (1, 1000000);
INSERT INTO orders (customer) VALUES (1);
INSERT INTO notes (body) VALUES ('a');
INSERT INTO audited VALUES (1);
CREATE ROLE clerk LOGIN PASSWORD 'clerk';
GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk;
