-- One PostgreSQL answers each of these from indexes.
-- Outer joins that a filter makes inner
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = 7
SELECT * FROM sale s RIGHT JOIN bill b ON s.id = b.sale WHERE s.code = 'S7'
SELECT * FROM bill b FULL JOIN sale s ON s.id = b.sale WHERE s.id IN (8, 9)
SELECT * FROM bill b FULL JOIN sale s ON s.id = b.sale WHERE s.at < 50 AND b.amount > 1
SELECT * FROM bill b LEFT JOIN sale s USING (id) WHERE s.code = 'S7'
SELECT * FROM refund r LEFT JOIN bill b ON b.id = r.bill LEFT JOIN sale s ON s.id = b.sale LEFT JOIN buyer u ON u.id = s.buyer WHERE u.email = '9@example.com' AND u.deleted IS NULL
SELECT * FROM line l LEFT JOIN (bill b LEFT JOIN sale s ON s.id = b.sale) ON b.sale = l.sale WHERE s.code = 'S7'
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale JOIN buyer u ON u.id = s.buyer WHERE u.id = 7
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = 7 OR s.code = 'S8' AND s.note IS NOT NULL
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id IN (SELECT sale FROM line WHERE id = 40)
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE EXISTS (SELECT FROM buyer u WHERE u.id = s.buyer AND u.email = '9@example.com')
SELECT * FROM billed WHERE code = 'S7'
SELECT * FROM line l LEFT JOIN billed b ON b.sale = l.sale WHERE b.code = 'S7'
WITH b AS (TABLE billed) SELECT * FROM b WHERE sale = 7 OR code = 'S8'
SELECT * FROM sale s LEFT JOIN sale_channel c ON c.sale = s.id LEFT JOIN channel h ON h.id = c.channel WHERE s.id = 7 AND h.id = 1
-- Equalities that follow from others
SELECT * FROM sale s, bill b, line l WHERE b.sale = l.sale AND l.sale = s.id AND s.id = 7
SELECT * FROM sale s JOIN bill b ON (b.sale, b.buyer) = (s.id, s.buyer) WHERE s.code = 'S7'
SELECT * FROM bill b JOIN (SELECT sale, count(*) FROM line GROUP BY sale) l ON l.sale = b.sale WHERE b.sale = 7
SELECT * FROM channel h JOIN sale s ON s.channel = h.id JOIN bill b ON b.sale = s.id WHERE h.name = 'web' AND b.state = 'open'
SELECT * FROM article a JOIN line l ON l.article = a.id JOIN bill b ON b.sale = l.sale WHERE a.title = 'article 2' AND b.id BETWEEN 100 AND 200
SELECT * FROM bill LEFT JOIN sale USING (id) WHERE id IN (7, 5000000000)
-- Constant conditions
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE 0 = 1
SELECT * FROM bill b FULL JOIN sale s ON s.id = b.sale WHERE false
SELECT count(*) FROM billed, (SELECT max(n) FROM line GROUP BY sale) l WHERE 'a' = 'b'
SELECT * FROM bill b LEFT JOIN line l ON 1 <> 1 WHERE 1 = 1 AND b.id = 7
SELECT * FROM bill b JOIN sale s ON s.id = b.sale WHERE 10 > 20 OR s.id = 7
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE 0 = 1 OR s.id = 7
SELECT * FROM bill b JOIN sale s ON s.id = b.sale WHERE NULL
SELECT * FROM bill b JOIN sale s ON s.id = b.sale LIMIT 0
-- Paging
SELECT * FROM sale s JOIN bill b ON b.sale = s.id ORDER BY s.id DESC LIMIT 20 OFFSET 40
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.at > 500 ORDER BY s.at LIMIT 20
SELECT * FROM sale s JOIN bill b ON b.sale = s.id WHERE (s.at, s.id) > (5000, 500) ORDER BY s.at, s.id LIMIT 20
SELECT * FROM sale s JOIN bill b ON b.sale = s.id ORDER BY lower(s.note) LIMIT 5
SELECT DISTINCT d.sale AS ids FROM (SELECT s.id AS sale, s.code, b.* FROM sale s LEFT JOIN (SELECT id AS bill, sale AS sold FROM bill) b ON b.sold = s.id) d ORDER BY ids LIMIT 10
SELECT DISTINCT d.id, d.at FROM (SELECT s.id, s.at, u.email FROM sale s LEFT JOIN buyer u ON u.id = s.buyer LEFT JOIN sale_channel c ON c.sale = s.id LEFT JOIN channel h ON h.id = c.channel WHERE h.id = 1) d ORDER BY d.at DESC, d.id LIMIT 10
SELECT DISTINCT d.id FROM (SELECT b.id, s.code FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = 7) d ORDER BY id LIMIT 1
SELECT * FROM (SELECT s.* FROM sale s JOIN bill b ON b.sale = s.id WHERE b.amount > 50 ORDER BY s.id DESC LIMIT 10) p LEFT JOIN buyer u ON u.id = p.buyer
SELECT * FROM line WHERE sale IN (SELECT s.id FROM sale s JOIN bill b ON b.sale = s.id ORDER BY s.at LIMIT 10)
WITH p AS (SELECT b.* FROM bill b JOIN buyer u ON u.id = b.buyer WHERE u.deleted IS NULL ORDER BY b.id LIMIT 10) SELECT * FROM p JOIN sale s ON s.id = p.sale
SELECT 1 FROM bill b JOIN line l ON l.sale = b.sale WHERE l.article = 2 LIMIT 1
SELECT a.id, l.* FROM article a, LATERAL (SELECT id, sale FROM line WHERE article = a.id ORDER BY article DESC, id DESC LIMIT 2) l
SELECT (SELECT id FROM line WHERE article = a.id ORDER BY id LIMIT 1) FROM article a WHERE a.id = 3
-- Lists
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = ANY ('{7,8,9}')
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE (s.id, s.code) IN ((7, 'S7'), (8, 'S9'))
SELECT * FROM bill b JOIN sale s ON s.id = b.sale WHERE s.id = 7 AND b.amount = 7 OR s.id = 8 AND b.amount = 0
SELECT * FROM (VALUES (7, 'a'), (8, 'b')) v (id, tag) JOIN sale s USING (id) JOIN bill b ON b.sale = s.id
SELECT * FROM unnest('{7,8}'::int[]) WITH ORDINALITY v (id, n) LEFT JOIN billed b ON b.sale = v.id
SELECT * FROM unnest(ARRAY[7, 8]) v JOIN sale s ON s.id = v JOIN bill b ON b.sale = s.id
SELECT * FROM billed WHERE code IN (SELECT unnest('{S7,S8}'::text[]))
SELECT * FROM billed WHERE sale IN (VALUES (7), (8))
-- EXISTS
SELECT * FROM article a WHERE a.id = 2 AND EXISTS (SELECT FROM line WHERE article = a.id)
SELECT * FROM article a WHERE NOT EXISTS (SELECT FROM line WHERE article = a.id) AND a.id < 3
SELECT * FROM article a WHERE id < 4 AND id IN (SELECT article FROM line)
SELECT EXISTS (SELECT FROM line), name FROM channel
SELECT EXISTS (SELECT FROM bill b JOIN line l ON l.sale = b.sale WHERE l.article = 2)
-- A subquery's one value
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = (SELECT max(id) FROM sale)
SELECT * FROM billed WHERE (SELECT id FROM buyer WHERE email = '9@example.com') = sale
SELECT * FROM bill b JOIN sale s ON s.id = b.sale WHERE s.at > (SELECT at FROM sale WHERE code = 'S59990')
SELECT * FROM billed WHERE sale = ANY (ARRAY(SELECT sale FROM line WHERE id < 9))
-- Joins that are no plain equality
SELECT * FROM sale s JOIN buyer u ON u.id = s.buyer OR u.id = s.payer WHERE s.id = 7
SELECT * FROM sale s LEFT JOIN buyer u ON u.id = coalesce(s.payer, s.buyer) WHERE s.id = 7
SELECT * FROM refund r JOIN sale s ON s.id = ANY (r.sales) WHERE r.id = 7
SELECT * FROM refund r, unnest(r.sales) u JOIN sale s ON s.id = u WHERE r.id = 7
SELECT * FROM sale WHERE id IN (SELECT bill + 1 FROM refund WHERE id = 7)
SELECT * FROM buyer u JOIN (SELECT DISTINCT ON (buyer) * FROM sale ORDER BY buyer, at DESC) s ON s.buyer = u.id WHERE u.id = 7
SELECT * FROM bill b JOIN sale s ON s.at BETWEEN b.id AND b.id + 30 WHERE b.id = 700
-- Writes and locks
UPDATE bill b SET amount = 0 FROM line l LEFT JOIN sale s ON s.id = l.sale WHERE b.sale = l.sale AND s.code = 'S7'
UPDATE bill b SET amount = v.n FROM (VALUES (7, 1), (8, 2)) v (id, n), sale s WHERE s.id = v.id AND b.sale = s.id
DELETE FROM refund WHERE bill IN (SELECT b.id FROM bill b JOIN sale s ON s.id = b.sale ORDER BY b.id LIMIT 5)
INSERT INTO refund SELECT -b.id, b.id FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = 7
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale WHERE s.id = 7 FOR UPDATE OF b
-- A limit beside a lock or on UNION ALL
SELECT * FROM bill b JOIN sale s ON s.id = b.sale ORDER BY b.id LIMIT 3 FOR UPDATE OF b SKIP LOCKED
SELECT * FROM bill b LEFT JOIN sale s ON s.id = b.sale ORDER BY b.id DESC LIMIT 3 FOR UPDATE OF b
SELECT * FROM bill b JOIN sale s ON s.id = b.sale ORDER BY s.at LIMIT 3 OFFSET 2 FOR SHARE OF b
UPDATE bill SET amount = 0 WHERE id = (SELECT b.id FROM bill b JOIN sale s ON s.id = b.sale ORDER BY b.id LIMIT 1 FOR UPDATE OF b SKIP LOCKED)
SELECT id, sale FROM bill UNION ALL SELECT id, sale FROM line UNION ALL SELECT b.id, b.sale FROM bill b JOIN sale s ON s.id = b.sale ORDER BY id DESC, 2 LIMIT 5 OFFSET 3
