SELECT FROM orders JOIN invoices USING (id) FOR UPDATE
WITH o AS (DELETE FROM orders RETURNING id) DELETE FROM invoices WHERE order_id IN (TABLE o)
SELECT owed(1), line_count(1)
UPDATE orders SET total = owed(id)
SELECT o.ctid, i.ctid FROM orders o, invoices i
SELECT FROM orders TABLESAMPLE SYSTEM (50), invoices
SELECT FROM (TABLE orders) o, invoices FOR UPDATE OF o
UPDATE orders SET total = 0 WHERE pg_try_advisory_xact_lock(id)
SELECT FROM public.orders WHERE EXISTS (SELECT FROM invoices orders WHERE orders.id = public.orders.id)
SELECT FROM public.orders, archive.orders WHERE EXISTS (SELECT FROM invoices orders WHERE orders.id = 1)
SELECT FROM set_config('timezone', 'Asia/Tokyo', true) z, orders JOIN invoices USING (id) WHERE at::date = '2026-01-02'
UPDATE invoices i SET amount = 0 FROM customers c WHERE c.id = i.customer AND i.order_id ### 5.0
