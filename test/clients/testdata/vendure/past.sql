-- Adds :past earlier orders to a shop that has placed one, each with a line, an allocation, a delivery and a payment.
SET session_replication_role = replica; -- the keys hold, and checking them takes most of the time

INSERT INTO "order" (id, code, state, active, "orderPlacedAt", "couponCodes", "shippingAddress", "billingAddress", "currencyCode",
    "customerId", "subTotal", "subTotalWithTax")
SELECT n, 'PAST' || n, 'Delivered', false, now() - (:past - n) * interval '1 minute', '', '{}', '{}', 'USD', 1, 3000, 3750
FROM generate_series(10, :past + 9) n;

INSERT INTO order_channels_channel ("orderId", "channelId") SELECT n, 1 FROM generate_series(10, :past + 9) n;

INSERT INTO shipping_line (id, "orderId", "shippingMethodId", "listPrice", "listPriceIncludesTax", adjustments, "taxLines")
SELECT n, n, 1, 500, false, '[]', '[]' FROM generate_series(10, :past + 9) n;

INSERT INTO order_line (id, "orderId", "shippingLineId", "productVariantId", "taxCategoryId", quantity, "listPrice",
    "listPriceIncludesTax", adjustments, "taxLines")
SELECT n, n, n, 1 + n % 4, 1, 1, 3000, false, '[]', '[]' FROM generate_series(10, :past + 9) n;

INSERT INTO stock_movement (id, "orderLineId", "productVariantId", "stockLocationId", type, discriminator, quantity)
SELECT n, n, 1 + n % 4, 1, 'ALLOCATION', 'Allocation', 1 FROM generate_series(10, :past + 9) n;

INSERT INTO payment (id, "orderId", method, state, metadata, amount)
SELECT n, n, 'card', 'Settled', '{}', 4250 FROM generate_series(10, :past + 9) n;

SELECT setval(pg_get_serial_sequence(name, 'id'), :past + 9)
FROM unnest(ARRAY['"order"', 'shipping_line', 'order_line', 'stock_movement', 'payment']) name;

VACUUM ANALYZE;
