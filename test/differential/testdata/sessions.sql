-- Two workers take different jobs, and a locked row refuses NOWAIT.
a: BEGIN
a: SELECT o.id FROM orders o JOIN invoices i ON i.order_id = o.id WHERE amount < 50 ORDER BY 1 LIMIT 2 FOR UPDATE OF o SKIP LOCKED
b: BEGIN
b: SELECT o.id FROM orders o JOIN invoices i ON i.order_id = o.id WHERE amount < 50 ORDER BY 1 LIMIT 2 FOR UPDATE OF o SKIP LOCKED
b: SAVEPOINT s
b: SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer WHERE c.id = 1 FOR SHARE OF o NOWAIT
b: ROLLBACK TO s
-- A join locks only the rows that it returns.
b: SELECT id FROM orders WHERE id > 4 FOR UPDATE NOWAIT
b: SELECT id FROM invoices FOR UPDATE NOWAIT
b: ROLLBACK
-- A write that reads another store waits for a locked row.
b: SET lock_timeout = 100
b: UPDATE orders o SET total = 0 FROM customers c WHERE c.id = o.customer AND c.id = 1
b: RESET lock_timeout
a: ROLLBACK

-- READ COMMITTED sees each commit whole, and nobody's open writes.
a: BEGIN
a: SELECT * FROM billed WHERE id > 199
b: BEGIN
b: INSERT INTO orders (id) VALUES (201)
b: INSERT INTO invoices (id, order_id, amount) VALUES (900, 201, 5)
b: SELECT * FROM billed WHERE id > 199
a: SELECT * FROM billed WHERE id > 199
b: COMMIT
a: SELECT * FROM billed WHERE id > 199
a: COMMIT

-- REPEATABLE READ keeps its first snapshot in stores that it has not yet read, and fails on a changed row.
a: BEGIN ISOLATION LEVEL REPEATABLE READ
a: SELECT count(*) FROM customers
b: UPDATE invoices SET amount = 6 WHERE id = 900
b: UPDATE orders SET total = 6 WHERE id = 201
a: SELECT * FROM billed WHERE id > 199
a: UPDATE orders o SET total = amount FROM invoices i WHERE i.order_id = o.id AND i.id = 900
a: ROLLBACK

-- LOCK holds in every store until the transaction ends.
a: BEGIN
a: LOCK orders, invoices IN SHARE MODE
b: BEGIN
b: LOCK customers, invoices IN ROW EXCLUSIVE MODE NOWAIT
b: ROLLBACK
a: COMMIT
b: BEGIN
b: LOCK billed IN ROW EXCLUSIVE MODE NOWAIT
b: LOCK billed
b: COMMIT

-- TRUNCATE of several stores' tables is undone as one.
a: BEGIN
a: TRUNCATE notes, invoices
a: SELECT count(*) FROM notes FULL JOIN invoices USING (order_id)
a: ROLLBACK
b: SELECT count(*) FROM notes FULL JOIN invoices USING (order_id)
