-- Joins
SELECT * FROM orders o JOIN invoices i ON i.order_id = o.id WHERE o.id = 6
SELECT * FROM customers c JOIN orders o ON o.customer = c.id JOIN invoices i ON i.order_id = o.id WHERE c.name = 'name 3'
SELECT o.id FROM orders o LEFT JOIN invoices i ON i.order_id = o.id WHERE i.id IS NULL
SELECT o.id, i.id FROM orders o LEFT JOIN invoices i ON i.order_id = o.id AND o.id < 9 AND i.amount > 3 WHERE coalesce(i.amount, 0) < 5
SELECT o.id, i.id FROM orders o FULL JOIN invoices i ON i.order_id = o.id AND i.amount > 100
SELECT * FROM invoices JOIN lines USING (order_id) WHERE order_id = 2
SELECT * FROM invoices NATURAL RIGHT JOIN notes
SELECT u.order_id, j.* FROM (invoices FULL JOIN notes USING (order_id) AS u), (customers JOIN paid USING (id)) j (a, b) WHERE a = 2
SELECT x, y FROM customers c (x, y) JOIN orders ON customer = x
SELECT public.orders.id, public.invoices.* FROM public.orders, public.invoices WHERE public.invoices.order_id = orders.id
SELECT count(*) FROM orders, invoices
SELECT count(*) FROM ONLY events, customers
SELECT * FROM events_late e JOIN invoices i USING (order_id)
SELECT o.id FROM orders o JOIN customers c ON (c.profile ->> 'order')::int = o.id + 1 WHERE lower(c.city) = 'oslo'
SELECT c.id, l.* FROM customers c, LATERAL (SELECT id, total FROM orders WHERE customer = c.id ORDER BY id DESC LIMIT 2) l WHERE c.id < 4
SELECT g, i.id FROM customers c, generate_series(1, c.id) g JOIN invoices i ON i.id = g WHERE c.id = 3
SELECT * FROM (VALUES (1), (2)) v (id) JOIN orders USING (id) JOIN invoices USING (id)
SELECT o.id FROM orders o JOIN invoices i ON i.order_id = o.id WHERE o.at < now() - interval '1 hour' AND o.at::date <= current_date

-- Conditions outside DISTINCT ON and windows
SELECT * FROM customers c JOIN (SELECT DISTINCT ON (customer) * FROM orders ORDER BY customer, at DESC) o ON o.customer = c.id WHERE c.id = 5
SELECT * FROM customers c JOIN (SELECT DISTINCT ON (customer) * FROM orders ORDER BY customer, at DESC) o ON o.customer = c.id WHERE c.id < 5 AND o.id < 178
SELECT * FROM customers c JOIN (SELECT DISTINCT ON (customer) state AS customer, customer AS k FROM orders ORDER BY customer, id) o ON o.k = c.id WHERE c.id = 5
SELECT * FROM customers c JOIN (SELECT DISTINCT ON (2, 1) customer, state, id FROM orders ORDER BY 2, 1, 3) o ON o.customer = c.id WHERE c.id = 5 AND state = 'new'
SELECT * FROM customers c JOIN (SELECT customer, count(*) OVER (PARTITION BY customer), sum(id) OVER (PARTITION BY state) FROM orders) o ON o.customer = c.id WHERE c.id = 5
SELECT * FROM customers c JOIN (SELECT id, rank() OVER b FROM orders WINDOW a AS (PARTITION BY customer), x AS (PARTITION BY id), b AS (a ORDER BY id DESC)) o USING (id) WHERE id = 5
SELECT * FROM customers c JOIN (SELECT id AS customer, count(*) OVER (PARTITION BY customer) FROM orders) o ON o.customer = c.id WHERE c.id = 5
SELECT * FROM customers c JOIN (SELECT DISTINCT ON (customer) customer, count(*) OVER () FROM orders) o ON o.customer = c.id WHERE c.id = 5
SELECT * FROM (SELECT i.customer, count(*) OVER (PARTITION BY i.customer) FROM orders o LEFT JOIN invoices i ON i.order_id = o.id) r WHERE customer IS NULL OR customer = 3
SELECT * FROM (SELECT i.customer, count(*) OVER (PARTITION BY i.customer) FROM orders o LEFT JOIN invoices i ON i.order_id = o.id) r WHERE customer = 3

-- Computed keys
SELECT id FROM orders WHERE id IN (SELECT (profile ->> 'order')::int + 1 FROM customers WHERE id < 4)
SELECT id FROM orders WHERE id IN (SELECT coalesce(i.id, 9) FROM customers c LEFT JOIN invoices i USING (id) WHERE c.id = 5)
SELECT id FROM orders WHERE id IN (SELECT lag(id) OVER (ORDER BY id) + 50 FROM customers WHERE id < 4) OR id = (SELECT sum(id) + 1 FROM customers WHERE id < 4)
SELECT id FROM orders WHERE id < (SELECT id * 2 FROM customers WHERE id = 3)
SELECT o.id FROM orders o JOIN (SELECT id * 2 AS k FROM customers WHERE id < 4) c ON o.id = k + 1
WITH w AS (SELECT id * 2 AS a, id + 25 AS b FROM customers WHERE id < 5) SELECT o.id FROM w x, w y, orders o WHERE o.customer = x.a AND o.id = y.b
SELECT g, n, o.id FROM oddities d, unnest(grid) WITH ORDINALITY u (g, n) LEFT JOIN orders o ON g = o.id LEFT JOIN customers c ON c.id = g WHERE d.id = 1
SELECT o.id FROM orders o JOIN invoices USING (id) WHERE o.id IN (SELECT value::int FROM json_array_elements_text('[6, 7]') j)
SELECT j, j.*, o.id FROM jsonb_array_elements_text('[6, 7]') j JOIN orders o ON o.id = j::int JOIN invoices USING (id)
SELECT CASE WHEN id < 0 THEN (SELECT count(*) FROM orders WHERE id IN (SELECT value::int FROM json_array_elements_text('{}'))) END FROM customers

-- Subqueries, CTEs and set operations
SELECT id FROM orders WHERE id NOT IN (SELECT order_id FROM invoices)
SELECT id, id IN (SELECT order_id FROM invoices) FROM orders WHERE id BETWEEN 4 AND 8
SELECT id FROM orders o WHERE EXISTS (SELECT count(*) FROM invoices WHERE order_id = o.id AND id = 1)
SELECT id FROM orders WHERE (id, customer) IN (SELECT order_id, customer FROM invoices WHERE amount < 9)
SELECT name FROM customers WHERE id = (SELECT customer FROM orders WHERE id = 7)
SELECT name, ARRAY(SELECT id FROM orders WHERE customer = c.id ORDER BY 1), (SELECT max(amount) FROM invoices WHERE customer = c.id) FROM customers c
SELECT (SELECT sum(total) FROM orders) - (SELECT sum(amount) FROM invoices), (SELECT count(*) FROM lines WHERE qty > 2)
SELECT (SELECT max(city) FROM customers) < 'a', (SELECT min(state) FROM orders), (SELECT name FROM customers WHERE id = 0)
SELECT 'o', count(*), min(total), max(at), sum(id), sum(customer) + 1 FROM paid WHERE id > 5 UNION ALL SELECT 'i', count(DISTINCT customer), max(amount), NULL, avg(id), count(i.*) FROM invoices i
SELECT * FROM (SELECT count(*), max(id), max(id)::text, generate_series(1, 2) FROM orders WHERE id < 0) o, (SELECT sum(score), min(id) FROM customers) c
SELECT id, (SELECT count(*) + c.id FROM orders), (SELECT count(*) FROM invoices WHERE c.id = 1) FROM customers c
SELECT id FROM invoices WHERE id = (SELECT max(id) FROM customers WHERE city = 'oslo' LIMIT 1)
WITH o AS (TABLE orders) SELECT a.id, b.id FROM o a JOIN invoices i ON i.id = a.id JOIN o b ON b.id = i.id + 1 WHERE a.id = 4
WITH invoices AS (SELECT * FROM invoices WHERE id < 5) SELECT * FROM invoices JOIN orders USING (id)
WITH RECURSIVE r (n) AS (SELECT id FROM customers WHERE id = 1 UNION SELECT o.customer + 1 FROM r JOIN orders o ON o.id = r.n) TABLE r
SELECT * FROM (SELECT customer FROM orders UNION ALL SELECT customer FROM invoices EXCEPT SELECT id FROM customers) u WHERE customer > 18
SELECT * FROM (SELECT o.id, rank() OVER (ORDER BY amount) FROM orders o JOIN invoices USING (id)) r WHERE id = 9
SELECT * FROM (SELECT DISTINCT ON (o.customer) o.id FROM orders o JOIN invoices USING (id) ORDER BY o.customer, o.id) r WHERE id > 20
SELECT * FROM (SELECT o.state, sum(amount) FROM orders o JOIN invoices USING (id) GROUP BY ROLLUP (state)) r WHERE state IS NULL

-- Grouping and order
SELECT c.*, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer = c.id GROUP BY c.id
SELECT o.id, o.total, c.name FROM customers c JOIN orders o ON o.customer = c.id GROUP BY 1, c.id
SELECT x.f, json_agg(x.doc), sum(x.f) OVER (), (SELECT max(x.cash + n::int::money) FROM lines) FROM oddities x JOIN orders o ON o.customer = x.id GROUP BY x.id HAVING x.yes
SELECT c.city, o.id FROM customers c JOIN orders o ON o.id = c.id ORDER BY c.city, o.state DESC, 2 -- ordered
SELECT o.id, i.id FROM orders o JOIN invoices i ON i.order_id = o.id ORDER BY o.id DESC, i.id LIMIT 3 -- ordered
SELECT o.id, c.name FROM orders o LEFT JOIN customers c ON c.id = o.customer ORDER BY at DESC LIMIT 5 OFFSET 2 -- ordered
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer WHERE c.id = 2 ORDER BY 1 LIMIT ALL -- ordered
SELECT o.id, count(*) FROM orders o JOIN invoices i ON i.order_id = o.id GROUP BY o.id ORDER BY o.id LIMIT 4 -- ordered
SELECT * FROM (SELECT * FROM orders ORDER BY id DESC LIMIT 90) o JOIN invoices i ON i.order_id = o.id WHERE o.id < 115
SELECT count(*) FROM (SELECT o.id FROM orders o LEFT JOIN customers c ON c.id = o.customer LIMIT 7) x
SELECT 1 FROM orders o JOIN invoices i ON i.order_id = o.id + 0 LIMIT 7

-- Views, types and functions
SELECT * FROM billed WHERE id = 6
SELECT * FROM billed ORDER BY id DESC, invoice LIMIT 100 -- ordered
SELECT * FROM spending WHERE who = 3
SELECT s.name, p.id FROM spending s JOIN paid p ON p.customer = s.who WHERE spent > 300
SELECT x.*, o.* FROM oddities x JOIN orders o USING (id) JOIN lines l ON l.order_id = x.id
SELECT c, c.label, label(c), to_jsonb(x.*), (o).total FROM customers c JOIN oddities x USING (id) JOIN orders o USING (id)
SELECT c, count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id
SELECT o.id FROM oddities x JOIN orders o ON o.state = ANY (x.states) WHERE x."Mixed Case" = 'ab  ' AND o.state < 'paid'
SELECT id, owed(id) FROM orders WHERE id < 9
SELECT extract(year FROM at), substring(name FROM 2 FOR 3), at AT TIME ZONE 'UTC', trim(BOTH 'n' FROM name), (c.id = 1) IS TRUE, -(-c.id), NOT (c.id < 2) = (o.id > 3) FROM customers c JOIN orders o USING (id)
SELECT (c.id + 1) * 2, (o.total - 1)::int, (name || 'x') COLLATE "C", (ARRAY[c.id])[1], (c.id > 1) = (o.id IS NULL), (c.id IN (1, 2)) IS NOT NULL, (c.id < 3 OR o.id > 5) IS NULL, (at + interval '1' day) AT TIME ZONE 'UTC' FROM customers c JOIN orders o USING (id)
SELECT pg_try_advisory_xact_lock(id) FROM orders WHERE id = 1
SELECT relname FROM pg_class, orders o, invoices i WHERE relname = 'paid' AND o.id = 1 AND i.id = 1

-- Errors
SELECT id FROM orders, invoices -- fails
SELECT nothing FROM orders, invoices -- fails
SELECT FROM orders, invoices, nowhere -- fails
SELECT FROM orders o, invoices i WHERE o.id = 'x' -- fails
SELECT (SELECT id FROM invoices WHERE order_id = o.id) FROM orders o -- fails
SELECT id, c.name, o.total FROM customers c LEFT JOIN orders o USING (id) WHERE id * 1000000000 > 5000000000 AND id <> 7
SELECT id, c.name, i.amount FROM orders o RIGHT JOIN customers c USING (id) LEFT JOIN invoices i USING (id) WHERE id IN (5, 6) OR id IS NULL
SELECT c.id, i.id FROM customers c FULL JOIN invoices i ON i.id = c.id WHERE i.amount > 0
SELECT id FROM customers WHERE id = ANY (ARRAY(SELECT grid FROM oddities WHERE id = 1))
SELECT public.orders.id, archive.orders.* FROM orders JOIN archive.orders ON archive.orders.id = public.orders.id + 1
SELECT id FROM public.orders WHERE NOT EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id)
SELECT public.orders.id FROM orders JOIN customers c ON c.id = orders.customer
SELECT * FROM (SELECT * FROM (SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer ORDER BY o.total DESC) a) b LIMIT 3 -- ordered
SELECT c.id, c.name, c.city, grouping(c.city), count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id, CUBE (c.city, o.state)
SELECT c.name, count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY GROUPING SETS ((c.id), (c.id, o.state))
SELECT c.name, count(*) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY (c.id, o.state)
SELECT j.name, count(*) FROM (customers c JOIN lines l ON l.order_id = c.id) j GROUP BY j.id
SELECT c.id, rank(c.score) WITHIN GROUP (ORDER BY o.total::float8) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id
SELECT * FROM numbered WHERE body::int > 1
WITH n AS MATERIALIZED (SELECT body FROM notes JOIN customers ON id = order_id WHERE name = 'nobody') SELECT * FROM n WHERE body::int > 1
SELECT o.id FROM orders o LEFT JOIN invoices i ON i.order_id = o.id WHERE i.order_id @> 100::bigint
SELECT set_config('app.name', c.name, true) FROM customers c JOIN orders o ON o.customer = c.id WHERE o.id = 1
