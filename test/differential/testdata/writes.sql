INSERT INTO invoices (id, order_id, amount) SELECT 1000 + id, id, total FROM orders WHERE customer = 3 RETURNING *
INSERT INTO invoices (id, amount) VALUES (1, (SELECT total FROM orders WHERE id = 9)) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount + (SELECT count(*) FROM lines WHERE order_id = invoices.order_id)
INSERT INTO notes SELECT order_id, name FROM invoices i JOIN customers c ON c.id = i.customer WHERE order_id < 9
UPDATE orders o SET total = i.amount FROM invoices i WHERE i.id = o.id AND i.amount < 30 RETURNING o.*, i.amount
UPDATE orders SET total = total + 1 FROM customers c WHERE c.id = customer AND c.city = 'Oslo' AND total > c.score
UPDATE orders SET (total, customer) = (SELECT sum(amount), min(customer) FROM invoices WHERE order_id = orders.id) WHERE id < 12
UPDATE orders SET customer = customer + 1 WHERE id < 4 RETURNING (SELECT name FROM customers c WHERE c.id = customer)
UPDATE notes SET body = c.name FROM customers c WHERE c.id = notes.order_id
UPDATE paid SET total = 0 WHERE customer IN (SELECT id FROM customers WHERE city IS NULL)
UPDATE invoices SET amount = (SELECT sum(qty) FROM lines WHERE lines.order_id = invoices.order_id)
DELETE FROM orders o WHERE NOT EXISTS (SELECT FROM invoices WHERE order_id = o.id)
DELETE FROM notes USING invoices i WHERE i.order_id = notes.order_id AND i.amount < 4
DELETE FROM customers WHERE id IN (SELECT who FROM spending WHERE spent > 300) RETURNING name
WITH gone AS (DELETE FROM invoices WHERE order_id IN (SELECT id FROM paid) RETURNING *) SELECT count(*), max(c.name) FROM gone JOIN customers c ON c.id = gone.customer
MERGE INTO customers c USING (SELECT customer, count(*) FROM orders WHERE customer > 0 GROUP BY 1) o ON c.id = o.customer WHEN MATCHED THEN UPDATE SET score = o.count WHEN NOT MATCHED THEN INSERT (id) VALUES (o.customer)
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer WHERE c.id = 2 ORDER BY 1 LIMIT 2 FOR UPDATE OF o SKIP LOCKED
UPDATE orders SET state = 'sent' WHERE id IN (SELECT o.id FROM orders o JOIN invoices i ON i.id = o.id ORDER BY 1 LIMIT 3 FOR UPDATE OF o SKIP LOCKED)
DELETE FROM public.orders WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id) RETURNING public.orders.id
INSERT INTO orders (id, customer) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET total = (SELECT score FROM customers c WHERE c.id = excluded.customer LIMIT 1)
