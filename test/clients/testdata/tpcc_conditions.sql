-- TPC-C's consistency conditions. Each query prints its number if it is broken.
-- The eleventh holds only until the first delivery, and is left out.
SELECT 1 WHERE EXISTS (SELECT FROM warehouse WHERE w_ytd <> (SELECT sum(d_ytd) FROM district WHERE d_w_id = w_id));
SELECT 2 WHERE EXISTS (
    SELECT FROM district
    JOIN (SELECT o_w_id, o_d_id, max(o_id) AS last_order FROM orders GROUP BY 1, 2) o ON (o_w_id, o_d_id) = (d_w_id, d_id)
    JOIN (SELECT no_w_id, no_d_id, max(no_o_id) AS last_new FROM new_order GROUP BY 1, 2) n ON (no_w_id, no_d_id) = (d_w_id, d_id)
    WHERE d_next_o_id - 1 <> last_order OR last_order <> last_new);
SELECT 3 WHERE EXISTS (SELECT FROM new_order GROUP BY no_w_id, no_d_id HAVING max(no_o_id) - min(no_o_id) + 1 <> count(*));
SELECT 4 WHERE EXISTS (
    SELECT o_w_id, o_d_id, sum(o_ol_cnt) FROM orders GROUP BY 1, 2
    EXCEPT SELECT ol_w_id, ol_d_id, count(*) FROM order_line GROUP BY 1, 2);
SELECT 5 WHERE EXISTS (
    SELECT FROM orders LEFT JOIN new_order ON (no_w_id, no_d_id, no_o_id) = (o_w_id, o_d_id, o_id)
    WHERE (o_carrier_id IS NULL) <> (no_o_id IS NOT NULL));
SELECT 6 WHERE EXISTS (
    SELECT o_w_id, o_d_id, o_id, o_ol_cnt FROM orders
    EXCEPT SELECT ol_w_id, ol_d_id, ol_o_id, count(*) FROM order_line GROUP BY 1, 2, 3);
SELECT 7 WHERE EXISTS (
    SELECT FROM order_line JOIN orders ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id)
    WHERE (ol_delivery_d IS NULL) <> (o_carrier_id IS NULL));
SELECT 8 WHERE EXISTS (SELECT FROM warehouse WHERE w_ytd <> (SELECT sum(h_amount) FROM history WHERE h_w_id = w_id));
SELECT 9 WHERE EXISTS (SELECT d_w_id, d_id, d_ytd FROM district EXCEPT SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2);

CREATE TEMP TABLE delivered AS
SELECT o_w_id AS c_w_id, o_d_id AS c_d_id, o_c_id AS c_id, sum(ol_amount) AS amount
FROM orders JOIN order_line ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id)
WHERE ol_delivery_d IS NOT NULL GROUP BY 1, 2, 3;

SELECT 10 WHERE EXISTS (
    SELECT FROM customer LEFT JOIN delivered USING (c_w_id, c_d_id, c_id)
    JOIN (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) FROM history GROUP BY 1, 2, 3) h (c_w_id, c_d_id, c_id, paid) USING (c_w_id, c_d_id, c_id)
    WHERE c_balance <> coalesce(amount, 0) - paid);
-- With EXISTS, the planner expects an early match and picks a nested loop, which takes minutes.
SELECT 12 FROM customer LEFT JOIN delivered USING (c_w_id, c_d_id, c_id)
WHERE c_balance + c_ytd_payment <> coalesce(amount, 0) HAVING count(*) > 0;
