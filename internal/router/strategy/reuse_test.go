package strategy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog/catalogtest"
)

func TestReuseOf(t *testing.T) {
	cat, _ := catalogtest.Load(t, `CREATE TABLE t (id int PRIMARY KEY, n int, price numeric(9, 2), at timestamp(6)); CREATE VIEW v AS TABLE t`)
	cache := analyze.NewCache(cat)
	for sql, serves := range map[string]bool{
		`SELECT n + 1 FROM t WHERE id = $1 LIMIT $2`:                                true,
		`SELECT sum(n) FROM t WHERE id IN ($1, $2)`:                                 true,
		`INSERT INTO t (id, price) VALUES ($1, $2::numeric), ($3, 1) RETURNING id`:  true,
		`INSERT INTO t (id) VALUES ($1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1`: true,
		`UPDATE t SET n = $1, at = $2, price = price + $3 WHERE id = $4 AND n > $5`: true,
		`DELETE FROM t WHERE id = $1`:                                               true,

		`SELECT id FROM t WHERE n = $1`:                                           false,
		`SELECT n FROM t WHERE id NOT IN ($1, $2)`:                                false,
		`SELECT n FROM t WHERE id = $1 OR n = $2`:                                 false,
		`SELECT n FROM v WHERE id = $1`:                                           false,
		`SELECT t.n FROM t JOIN t u USING (n) WHERE t.id = $1`:                    false,
		`SELECT 1 / $1 FROM t WHERE id = $2`:                                      false,
		`SELECT CASE WHEN $1 THEN n ELSE 1 / 0 END FROM t WHERE id = $2`:          false,
		`SELECT n FROM t WHERE id = $1 AND (price::int2 > 0 OR $2)`:               false,
		`SELECT 1 / n + $1 FROM t WHERE id = $2`:                                  false,
		`INSERT INTO t VALUES ($1, $2)`:                                           false,
		`INSERT INTO t (id) VALUES ($1) ON CONFLICT (id) WHERE n = $2 DO NOTHING`: false,
		`UPDATE t SET price = $1 WHERE id = $2`:                                   false,
		`UPDATE t SET n = $1::bigint WHERE id = $2`:                               false,
	} {
		found, err := cache.Get(sql, []string{"public"})
		require.NoError(t, err)
		assert.Equal(t, serves, ReuseOf(found[0], cat).Serves, sql)
	}
}

func TestSameForAll(t *testing.T) {
	cat, _ := catalogtest.Load(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT id, random() AS r FROM t;
		CREATE FUNCTION f() RETURNS float8 LANGUAGE sql AS 'SELECT random()'`)
	cache := analyze.NewCache(cat)
	for sql, same := range map[string]bool{
		`SELECT id FROM t JOIN t u USING (id)`:                true,
		`SELECT gen_random_uuid() FROM t JOIN t u USING (id)`: false,
		`SELECT f() FROM t JOIN t u USING (id)`:               false,
		`SELECT r FROM t JOIN v USING (id)`:                   false,
	} {
		found, err := cache.Get(sql, []string{"public"})
		require.NoError(t, err)
		assert.Equal(t, same, SameForAll(found[0].Plan), sql)
	}
}
