#!/bin/bash
# What becomes of an outbox in the log when a store of three nodes loses one. Run it as a user other than root:
#
#     failover.sh POSTGRESQL_BIN_DIRECTORY FIRST_OF_THREE_PORTS
set -eu
export PATH=$1:$PATH PGHOST=127.0.0.1 PGDATABASE=postgres
port=$2 dir=$(mktemp -d)
trap 'for n in 0 1 2; do pg_ctl -D "$dir/$n" -m immediate stop &>/dev/null || true; done; rm -r "$dir"' EXIT
sql() { psql -qAtp $((port + $1)) -c "$2"; }
start() { pg_ctl -D "$dir/$1" -l "$dir/$1.log" -o "-p $((port + $1)) -k '' -c cluster_name=n$1" start >/dev/null; }
entry() { sql "$1" "SELECT FROM pg_logical_emit_message(true, 'k', '1')"; }
entries() {
    sql "$1" "SET statement_timeout = '3s';
        SELECT count(*) FROM pg_logical_slot_peek_changes('outbox', NULL, NULL) WHERE data LIKE 'message%'" 2>&1 | grep -E '^([0-9]|ERROR)'
}

initdb -D "$dir/0" -A trust >/dev/null
echo "wal_level = logical" >>"$dir/0/postgresql.conf"
failover=
if (($(cat "$dir/0/PG_VERSION") >= 17)); then
    failover=", false, false, true"
    printf '%s\n' "hot_standby_feedback = on" "synchronized_standby_slots = 'n1,n2'" >>"$dir/0/postgresql.conf"
fi
start 0
for n in 1 2; do
    pg_basebackup -p "$port" -d dbname=postgres -D "$dir/$n" -R -C -S "n$n" -c fast
    start $n
done
sql 0 "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (n1, n2)'"
sql 0 "SELECT FROM pg_reload_conf()"
entry 0
sql 0 "SELECT FROM pg_create_logical_replication_slot('outbox', 'test_decoding'$failover)"
# A standby keeps its copy of a slot only once the slot has moved past what the standby has discarded.
while [[ -n $failover && $(sql 1 "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") = 0 ]]; do
    sql 0 "SELECT FROM pg_log_standby_snapshot(), pg_replication_slot_advance('outbox', pg_current_wal_lsn())"
    sql 1 "SELECT FROM pg_sync_replication_slots()" 2>/dev/null || true
done
entry 0
echo "with every node up, 1 entry is committed, and decoding gives: $(entries 0)"

pg_ctl -D "$dir/2" -m immediate stop >/dev/null
entry 0
echo "with a standby down, 2 are committed, and decoding gives: $(entries 0)"

pg_ctl -D "$dir/0" -m immediate stop >/dev/null
[[ -z $failover ]] || sql 1 "ALTER SYSTEM SET synchronized_standby_slots = ''"
pg_ctl -D "$dir/1" reload >/dev/null
pg_ctl -D "$dir/1" promote >/dev/null
echo "after a failover, decoding gives: $(entries 1)"
