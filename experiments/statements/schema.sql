CREATE SCHEMA statements;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.touched = now(); RETURN NEW; END $$;
CREATE TABLE customers (id int PRIMARY KEY, name text NOT NULL, region int NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, title text NOT NULL, price int NOT NULL);
CREATE TABLE orders (
    id       bigserial PRIMARY KEY,
    customer int NOT NULL REFERENCES customers,
    total    int NOT NULL,
    note     text NOT NULL DEFAULT repeat('note ', 20),
    placed   timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE lines (id bigserial PRIMARY KEY, "order" bigint NOT NULL REFERENCES orders ON DELETE CASCADE, product int NOT NULL REFERENCES products);
CREATE TABLE events (id bigserial PRIMARY KEY, kind int NOT NULL, body text);
CREATE TABLE visits (customer int NOT NULL REFERENCES customers, page int NOT NULL);
CREATE TABLE scratch (n int);
CREATE TABLE stock (id int PRIMARY KEY REFERENCES products, held int NOT NULL DEFAULT 0, touched timestamptz);
CREATE TABLE holds (id bigserial PRIMARY KEY, stock int NOT NULL REFERENCES stock, "order" bigint NOT NULL REFERENCES orders ON DELETE CASCADE);
CREATE TABLE bills (id bigserial PRIMARY KEY, "order" bigint NOT NULL UNIQUE REFERENCES orders ON DELETE CASCADE, amount int NOT NULL);
CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION total_of(wanted bigint) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT total FROM orders WHERE id = wanted); END $$;

INSERT INTO customers SELECT n, md5(n::text), n % 20 FROM generate_series(1, 20000) n;
INSERT INTO products SELECT n, md5(n::text), 100 + n % 900 FROM generate_series(1, 20000) n;
INSERT INTO stock (id) SELECT id FROM products;
INSERT INTO orders (customer, total) SELECT 1 + n % 20000, n % 1000 FROM generate_series(1, 100000) n;
INSERT INTO lines ("order", product) SELECT id, 1 + id * 7 % 20000 FROM orders ORDER BY id;
INSERT INTO holds ("order", stock) SELECT "order", product FROM lines ORDER BY id;
INSERT INTO bills ("order", amount) SELECT id, total FROM orders ORDER BY id;
CREATE INDEX ON orders (customer);
CREATE INDEX ON lines ("order");
CREATE INDEX ON holds ("order");
CREATE INDEX ON visits (customer);
