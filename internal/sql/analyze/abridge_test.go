package analyze_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/sql/analyze"
)

func TestAbridgeKeepsTheTables(t *testing.T) {
	columns := strings.Repeat(`"o"."column", `, 40) + "last"
	long := strings.Repeat("a IS DISTINCT FROM ? AND ", 40) + "true"
	for sql, want := range map[string]string{
		`SELECT a, b, c FROM t`:                                            `SELECT a, b, c FROM t`,
		`SELECT ` + columns + ` FROM o, p, q, r WHERE id = $1`:             `SELECT "o"."column", "o"."column", ... FROM o, p, q, r WHERE id = $1`,
		`SELECT ` + long + ` FROM o JOIN c ON c.id = o.c`:                  `SELECT ... FROM o JOIN c ON c.id = o.c`,
		`SELECT n FROM o JOIN c ON ` + long + ` LEFT JOIN d USING (id)`:    `SELECT n FROM o JOIN c ON ... LEFT JOIN d USING (id)`,
		`DELETE FROM o WHERE c IN (SELECT ` + columns + ` FROM c)`:         `DELETE FROM o WHERE c IN (SELECT "o"."column", "o"."column", ... FROM c)`,
		`INSERT INTO o (` + columns + `) SELECT * FROM c`:                  `INSERT INTO o ("o"."column", "o"."column", ...) SELECT * FROM c`,
		`SELECT (SELECT 1 FROM c), ` + columns + ` FROM o`:                 `SELECT ... FROM o`,
		`WITH u AS (UPDATE c SET ` + long + `) UPDATE o SET n = 1`:         `WITH u AS (UPDATE c SET ...) UPDATE o SET n = 1`,
		`SELECT * FROM o WHERE id IN (` + strings.Repeat("?, ", 99) + `?)`: `SELECT * FROM o WHERE id IN (?, ?, ...)`,
		`TABLE ` + strings.Repeat("é", 100):                                `TABLE ` + strings.Repeat("é", 70) + ` ...`,
		strings.Repeat("(", 500) + `'`:                                     strings.Repeat("(", 76) + ` ...`,
	} {
		assert.Equal(t, want, analyze.Abridge(sql, 80))
	}
}
