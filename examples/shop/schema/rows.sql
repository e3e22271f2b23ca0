-- The first rows, as shop_size asks for them. Price and Size.PastOrder repeat these formulas.
INSERT INTO customers (id, email, name)
SELECT n, 'customer' || n || '@example.com', 'Customer ' || n FROM shop_size, generate_series(1, customers) n;

INSERT INTO products (id, sku, name, price_cents, attributes)
SELECT n, 'SKU-' || n, 'Product ' || n, 199 + 100 * (n % 90), jsonb_build_object('grams', 50 + n % 900)
FROM shop_size, generate_series(1, products) n;

INSERT INTO orders (ref, customer_id, status, total_cents)
SELECT -n, 1 + n % customers, 'shipped', 199 + 100 * ((1 + n % products) % 90)
FROM shop_size, generate_series(1, orders) n;

INSERT INTO order_lines (order_id, product_id, quantity, price_cents)
SELECT id, 1 + -ref % products, 1, total_cents FROM shop_size, orders;

INSERT INTO stock (product_id, available, reserved)
SELECT p.id, s.stock, count(l.order_id)
FROM shop_size s, products p LEFT JOIN order_lines l ON l.product_id = p.id
GROUP BY p.id, s.stock;

INSERT INTO reservations (order_id, product_id, quantity) SELECT order_id, product_id, quantity FROM order_lines;

INSERT INTO invoices (order_id, status, amount_cents) SELECT id, 'paid', total_cents FROM orders;
