package strategy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog/catalogtest"
)

func TestKeysOf(t *testing.T) {
	cat, _ := catalogtest.Load(t, `CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b)); CREATE VIEW v AS TABLE t`)
	cache := analyze.NewCache(cat)
	const binaryPair = "\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x17\x00\x00\x00\x02\x00\x00\x00\x01"
	sent := wire.Query{Params: [][]byte{[]byte(`{1,2,3}`), []byte(binaryPair)}, ParamFormats: []int16{0, 1}}
	const anyRows = 0
	for sql, count := range map[string]int{
		`UPDATE t SET n = 1 WHERE 7 = id AND n > 0`:                           1,
		`UPDATE t SET n = 1 FROM (VALUES (7)) AS one (k) WHERE id = one.k`:    1,
		`DELETE FROM t USING (VALUES (7), (8)) AS two (id) WHERE t.id=two.id`: 2,
		`INSERT INTO t VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET n = 1`:  1,
		`SELECT abs(n) FROM t WHERE id = 1 LIMIT 1 FOR UPDATE`:                1,
		`SELECT FROM t WHERE id = ANY ($1::int[]) FOR UPDATE`:                 3,
		`SELECT FROM t WHERE id = ANY ('{1,2,3,4}') FOR SHARE`:                4,
		`SELECT FROM pair WHERE a IN (1, 2, 3) AND b = ANY ($2) FOR UPDATE`:   6,

		`UPDATE t SET n = 1 WHERE id = n`:                                       anyRows,
		`UPDATE t SET n = 1 WHERE id NOT IN (1, 2)`:                             anyRows,
		`UPDATE t SET n = (SELECT max(n) FROM t) WHERE id = 1`:                  anyRows,
		`UPDATE t SET n = 1 FROM generate_series(1, 9) k WHERE id = k`:          anyRows,
		`UPDATE v SET n = 1 WHERE id = 1`:                                       anyRows,
		`DELETE FROM pair WHERE a = 1`:                                          anyRows,
		`INSERT INTO t SELECT a FROM pair`:                                      anyRows,
		`SELECT FROM t WHERE id IN (1, 2) LIMIT 1 FOR UPDATE`:                   anyRows,
		`SELECT generate_series(1, 2) FROM t WHERE id IN (1, 2) FOR UPDATE`:     anyRows,
		`SELECT FROM t WHERE id = ANY (ARRAY[$1::int[], $1::int[]]) FOR UPDATE`: anyRows,
	} {
		found, err := cache.Get(sql, []string{"public"})
		require.NoError(t, err)
		got := anyRows
		if keys := KeysOf(found[0], cat); keys != nil {
			got = keys.Count(&sent)
		}
		assert.Equal(t, count, got, sql)
	}
}
