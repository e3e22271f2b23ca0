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
		{`a.id`, `b.id`, false},
	} {
		a, b := definition{printed: "SELECT " + c.a}, definition{printed: "SELECT " + c.b}
		assert.Equal(t, c.same, a.gist(true) == b.gist(true), "%s and %s", c.a, c.b)
	}
}
