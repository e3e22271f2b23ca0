package seed

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyWhatParsingChangesIsForgiven(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{`(((a > 0) AND (b > 0)) AND (c > 0))`, `((a > 0) AND (b > 0) AND (c > 0))`, true},
		{`k = ANY ((ARRAY['a'::character varying])::text[])`, `k = ANY (ARRAY[('a'::character varying)::text])`, true},
		{`'x'::text`, `'x'::text AS text`, true},
		{`(a + b) * c`, `a + (b * c)`, false},
		{`(a)::integer / 2`, `(a)::numeric / 2`, false},
		{`'a b'::text`, `'ab'::text`, false},
		{`(ARRAY[a])::integer[]`, `(ARRAY[a])::numeric[]`, false},
		{`((a + b))::integer`, `((a + b))::numeric`, false},
		{`'sold AS new'::text`, `'sold AS seen'::text`, false},
		{`s.x FROM (SELECT a AS x, b AS y) s`, `s.x FROM (SELECT a AS y, b AS x) s`, false},
		{`a.id FROM a, b`, `b.id FROM a, b`, false},
		{`(SELECT a.id FROM b) FROM a`, `(SELECT b.id FROM b) FROM a`, false},
	} {
		a, b := definition{printed: "SELECT " + c.a}, definition{printed: "SELECT " + c.b}
		for _, sameVersion := range []bool{true, false} {
			assert.Equal(t, c.same, a.gist(sameVersion) == b.gist(sameVersion), "%s and %s", c.a, c.b)
		}
	}
	for _, from := range []string{"public.t", "u t", "(SELECT 1 AS id) t", "f() t(id)"} {
		older, newer := definition{printed: "SELECT t.id FROM " + from}, definition{printed: "SELECT id FROM " + from}
		assert.Equal(t, older.gist(false), newer.gist(false))
	}
}
