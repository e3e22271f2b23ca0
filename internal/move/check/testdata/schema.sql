CREATE TABLE customers (id int PRIMARY KEY, spent int);
CREATE TABLE addresses (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE);

-- Group clean: nothing here blocks its move.
CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE, total int);
CREATE TABLE lines (id serial PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
CREATE VIEW named_orders AS SELECT o.id, c.spent FROM orders o JOIN customers c ON c.id = o.customer;
CREATE VIEW nested AS TABLE named_orders;
CREATE FUNCTION touch_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE orders SET total = 0 WHERE id = NEW.order_id; RETURN NULL; END $$;
CREATE TRIGGER touch_order AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION touch_order();
CREATE FUNCTION drop_customer(k int) RETURNS void LANGUAGE sql AS 'DELETE FROM customers WHERE id = k';
CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$;

-- Group tangled: each object ties it to another table, or cannot move.
CREATE TABLE accounts (id int PRIMARY KEY, opened timestamptz UNIQUE, balance int);
CREATE SEQUENCE numbers;
CREATE TABLE receipts (id int DEFAULT nextval('numbers'));
CREATE TABLE t_payments (id int DEFAULT nextval('numbers'), account int REFERENCES accounts, at timestamp REFERENCES accounts (opened));
CREATE UNLOGGED TABLE t_scratch (n int);
CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = 0; RETURN NULL; END $$;
CREATE TRIGGER charge AFTER INSERT ON t_payments FOR EACH ROW EXECUTE FUNCTION charge();
CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER eager AFTER DELETE ON t_payments EXECUTE FUNCTION nothing();
ALTER TABLE t_payments ENABLE ALWAYS TRIGGER eager;
CREATE FUNCTION paid() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t_payments, accounts';
CREATE TABLE t_refunds (account int REFERENCES accounts);
CREATE FUNCTION try_refund() RETURNS void LANGUAGE plpgsql AS $$
BEGIN INSERT INTO t_refunds VALUES (1); EXCEPTION WHEN foreign_key_violation THEN NULL; END $$;
CREATE POLICY own ON t_payments USING (account IN (SELECT id FROM accounts));
ALTER TABLE t_payments ENABLE ROW LEVEL SECURITY;
CREATE MATERIALIZED VIEW refund_count AS SELECT count(*), paid() FROM t_refunds;
CREATE MATERIALIZED VIEW movable AS SELECT count(*) FROM t_refunds;
