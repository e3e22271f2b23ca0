#!/usr/bin/env bash
# Runs Vendure's checkout straight against the first store, through a router, and split over four stores, and then checks the orders.
# It needs an empty dev cluster with the default stores, its environment (cleave dev env), jq, cleave on the PATH, and scripts/install-clients.
set -euo pipefail
cd "$(dirname "$0")/../../test/clients/testdata"
direct=$(cleave status --json | jq -r '.stores[0].primary | split(":")[1]')
past=${PAST:-20000} told=0

measure() {
    local said
    said=$(PGPORT=$2 timeout --preserve-status --signal=INT "${TIME:-20s}" node vendure/shop.js shop "${SHOPPERS:-4}" | tail -n 1)
    told=$((told + $(jq .orders <<<"$said")))
    echo "$1 $said"
}

PGPORT=$direct node vendure/shop.js setup >/dev/null
psql -qp "$direct" --set past="$past" --file vendure/past.sql >/dev/null
measure direct "$direct"
measure router "$PGPORT"
for group in billing=payment,refund inventory=stock_level,stock_movement,stock_location,stock_location_channels_channel \
    'orders="order",order_line,shipping_line,surcharge,order_modification,order_line_reference,fulfillment,order_channels_channel,order_promotions_promotion,order_fulfillments_fulfillment'; do
    name=${group%=*}
    cleave group create "$name" --owner team --tables "${group#*=}"
    cleave move "$name" --to "$name"
    cleave flip "$name"
    cleave finish "$name" --yes
done >/dev/null 2>&1
measure split "$PGPORT"

# Each order has three units, which are allocated when it is paid for.
stored=$(psql -Atq --set after=$((past + 9)) <<'SQL'
SELECT (SELECT count(*) FROM "order" WHERE id > :after AND state = 'PaymentSettled'),
    (SELECT count(*) FROM payment p JOIN "order" o ON o.id = p."orderId" WHERE o.id > :after AND p.amount = o."subTotalWithTax" + o."shippingWithTax"),
    (SELECT sum(m.quantity) FROM stock_movement m JOIN order_line l ON l.id = m."orderLineId" WHERE l."orderId" > :after)
SQL
)
echo "$told orders were acknowledged; orders, payments and units stored: $stored"
[ "$stored" = "$told|$told|$((3 * told))" ]
