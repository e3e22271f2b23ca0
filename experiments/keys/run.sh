#!/usr/bin/env bash
# Compares ways to keep a foreign key between stores. It needs an empty dev cluster with stores a and b, its
# environment (cleave dev env), jq, and cleave and pgbench on the PATH. Pass "again" to skip the set-up.
set -euo pipefail
cd "$(dirname "$0")"
store_b=$(cleave status --json | jq -r '.stores[] | select(.name == "b") | .nodes[] | select(.role == "primary") | .dsn')

if [ "${1:-}" != again ]; then
    psql -q -v ON_ERROR_STOP=1 -f setup.sql
    cleave group create b --owner team --tables 'b_*'
    cleave move b --to b && cleave flip b && cleave finish b --yes
    psql -qc 'CREATE TRIGGER note AFTER INSERT ON b_buckets FOR EACH ROW EXECUTE FUNCTION bucket_note()' -c 'VACUUM ANALYZE'
fi

# The CPU time of one backend for a transaction that inserts one row, which other load hardly changes.
trigger_cost() {
    local cpu="SELECT split_part(pg_read_file('/proc/self/schedstat'), ' ', 1) AS"
    psql "$store_b" -qAt 2>/dev/null <<SQL
SET cleave.catalog = 1000000;
SELECT FROM cleave.meta, set_config('cleave.router', encode(sha256((cleave.connection_name() || ' ' || token)::bytea), 'hex'), false) \gset
$cpu before \gset
DO \$\$ BEGIN FOR i IN 1..50000 LOOP INSERT INTO $1 VALUES (i); ROLLBACK; END LOOP; END \$\$;
$cpu after \gset
SELECT '$1', round((:after - :before) / 50000e3, 1) || ' us';
SQL
}

# Transactions a second through a router, with parents drawn from a Zipf distribution.
throughput() {
    printf '%s|' "$1"
    printf '\\set p random_zipfian(1, 200000, 1.01)\nBEGIN;\n%s\nCOMMIT;\n' "$2" |
        pgbench -n -M prepared -c 32 -j 4 -T 4 -f - | awk '/^tps/ { printf "%d a second\n", $3 } /^number of failed/ && $5 > 0'
}

for _ in 1 2 3; do
    for table in b_unchecked b_native b_buckets b_stand_in; do trigger_cost $table; done
done
for _ in 1 2 3; do
    throughput 'no key' 'INSERT INTO b_unchecked VALUES (:p);'
    throughput 'lock the parent, commit in both' $'SELECT FROM parent WHERE id = :p FOR KEY SHARE;\nINSERT INTO b_unchecked VALUES (:p);'
    throughput 'probe on its own connection, no trigger' $'INSERT INTO b_unchecked VALUES (:p);\nSELECT FROM parent WHERE id = :p;'
    throughput 'stand-in, shared probe' 'INSERT INTO b_stand_in VALUES (:p);'
done

# Bulk statements must take time in proportion to their rows.
for rows in 50000 100000 200000; do
    start=$(date +%s%3N)
    seq "$rows" | psql -qc 'BEGIN' -c 'COPY b_bulk FROM STDIN' -c 'COMMIT'
    copied=$(date +%s%3N)
    psql -qc 'BEGIN' -c "DELETE FROM bulk_parent WHERE id <= $rows" -c 'ROLLBACK'
    echo "$rows rows|COPY $((copied - start)) ms|cascade $(($(date +%s%3N) - copied)) ms"
    psql -qc 'TRUNCATE b_bulk'
done
