SELECT l.* FROM orders o JOIN ledger l USING (id) WHERE o.customer = 3
SELECT l.* FROM ledger l JOIN orders o ON l.id = o.id + 1 JOIN customers c ON c.id = o.customer WHERE c.name = 'name 3'
SELECT l.*, c.name FROM ledger l LEFT JOIN customers c USING (id) WHERE l.id BETWEEN 18 AND 22
SELECT l.* FROM customers c LEFT JOIN ledger l ON l.id = c.id
SELECT l.* FROM ledger l RIGHT JOIN customers c ON l.id = c.id
SELECT * FROM ledger WHERE id IN (SELECT id FROM customers)
SELECT * FROM ledger l WHERE EXISTS (SELECT FROM customers c WHERE c.id = l.id)
SELECT * FROM ledger WHERE id = (SELECT customer FROM orders WHERE id = 4)
SELECT name FROM customers c WHERE NOT EXISTS (SELECT FROM ledger l WHERE l.id = c.id AND filler LIKE '%7')
SELECT (SELECT filler FROM ledger WHERE id = c.id) FROM customers c
SELECT l.* FROM customers c, LATERAL (SELECT * FROM ledger WHERE id = c.id LIMIT 1) l
SELECT l.* FROM customers c JOIN (SELECT id, max(filler) FROM ledger GROUP BY id) l USING (id)
WITH l AS (TABLE ledger) SELECT l.* FROM l JOIN customers USING (id)
SELECT * FROM (TABLE ledger UNION ALL SELECT id, city::text COLLATE "default" FROM customers) u WHERE id = 5
SELECT * FROM named WHERE name = 'name 3'
SELECT l.*, c.name FROM ledger l LEFT JOIN customers c USING (id) ORDER BY l.id DESC LIMIT 3
SELECT l.* FROM ledger l JOIN customers c ON c.id = l.id % 100 + c.id - c.id ORDER BY l.id DESC LIMIT 3
SELECT l.* FROM (SELECT * FROM ledger ORDER BY id LIMIT 3) l, customers c WHERE c.id = 1
SELECT count(*), sum(l.id) FROM ledger l, customers c
SELECT (SELECT count(filler) FROM ledger) - (SELECT coalesce(sum(total), 0) FROM orders)
UPDATE customers c SET city = right(l.filler, 3) FROM ledger l WHERE l.id = c.id
DELETE FROM ledger l USING customers c WHERE l.id = c.id AND filler LIKE '%y' || c.name
SELECT name FROM customers WHERE id NOT IN (SELECT id FROM ledger WHERE filler <> '') FOR UPDATE
