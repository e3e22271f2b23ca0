#!/usr/bin/env bash
# Runs TPC-C straight against the first store, through a router, and split over three stores, and prints each one's tpmC.
# It needs an empty dev cluster with the default stores, its environment (cleave dev env), jq, and cleave and go-tpc on the PATH.
set -euo pipefail
cd "$(dirname "$0")"
status=$(cleave status --json)
direct=$(jq -r '.stores[0].nodes[] | select(.role == "primary") | .dsn' <<<"$status")
router=$(jq -r '.routers[0].dsn' <<<"$status")

tpcc() {
    [[ $1 =~ //([^:]+):([^@]+)@([^:]+):([0-9]+)/([a-z]+) ]]
    local part=("${BASH_REMATCH[@]}")
    go-tpc tpcc --driver=postgres --warehouses="${WAREHOUSES:-4}" --threads="${THREADS:-16}" --conn-params=sslmode=disable \
        --user="${part[1]}" --password="${part[2]}" --host="${part[3]}" --port="${part[4]}" --db="${part[5]}" "${@:2}" 2>&1
}

measure() {
    echo "$1 $(tpcc "$2" run --time="${TIME:-15s}" | grep -E '^tpmC|pq: ' | tail -n 3)"
}

tpcc "$router" prepare --no-check >/dev/null
psql -qc ANALYZE 2>/dev/null
measure direct "$direct"
measure router "$router"
for group in orders=orders,new_order,order_line inventory=stock,item; do
    name=${group%=*}
    cleave group create "$name" --owner team --tables "${group#*=}"
    cleave move "$name" --to "$name" && cleave flip "$name" && cleave finish "$name" --yes
done >/dev/null 2>&1
measure split "$router"
echo "conditions that fail: $(psql -Atq -f ../../test/clients/testdata/tpcc_conditions.sql)"
