package replicate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A temporary table for each partition and each migration would pile up in every connection.
func TestUpdatesInPlaceLeaveFewAndSmallTemporaryTables(t *testing.T) {
	schema := `CREATE TABLE t (id int PRIMARY KEY, n int, pad text) PARTITION BY HASH (id);`
	for i := range 12 {
		schema += fmt.Sprintf(`CREATE TABLE t%d PARTITION OF t FOR VALUES WITH (MODULUS 12, REMAINDER %[1]d);`, i)
	}
	m := newMove(t, schema, `INSERT INTO t SELECT i, 0, repeat('x', 100) FROM generate_series(1, 2400) i`)
	m.follow()
	for range 12 {
		m.write(`UPDATE t SET n = n + 1`)
		m.drain()
	}
	const came = `FROM pg_class WHERE relname ^@ 'cleave_came' AND relkind = 'r'`
	require.InDelta(t, 1, m.number(m.follower.app, `SELECT coalesce(max(n), 0) FROM (SELECT count(*) AS n `+came+` GROUP BY relnamespace) c`), 0)
	require.LessOrEqual(t, m.number(m.follower.app, `SELECT max(pg_relation_size(oid)) `+came), float64(mostCameBytes))
	m.requireSame()
}
