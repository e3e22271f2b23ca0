TABLE billed
TABLE mine
SELECT count(*) FROM billed
SELECT b FROM billed b WHERE id = 3
SELECT p.id, b AS whole FROM guest.picks p LEFT JOIN billed b USING (id)
SELECT * FROM billed WHERE state = 'paid' AND at BETWEEN '2026-02-01' AND date '2026-03-01' + 4 AND customer IN (1, 2, 3)
SELECT * FROM billed WHERE abs(id - 9) < 4 OR amount IS NULL
SELECT * FROM billed ORDER BY id DESC LIMIT 5 -- ordered
SELECT count(*) FROM (SELECT FROM billed LIMIT 3) b
SELECT * FROM mine m (n) JOIN billed b ON b.customer = m.n WHERE n = 4
SELECT * FROM guest.picks p LEFT JOIN billed b USING (id)
SELECT p.id, (SELECT max(amount) FROM billed WHERE customer = p.id) FROM guest.picks p
SELECT customer, total FROM totals WHERE customer < 5
UPDATE guest.picks p SET amount = b.amount FROM billed b WHERE b.id = p.id RETURNING p.*
SELECT n FROM totals -- fails
TABLE private.large -- fails
TABLE overreach -- fails
SELECT FROM billed, private.invoices -- fails
