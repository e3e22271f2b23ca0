package analyze

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/sql/catalog"
)

func TestFunctionsThatKeepState(t *testing.T) {
	for _, c := range []struct {
		language, source string
		keeps            bool
	}{
		{"plperl", `$_SHARED{tenant} = $_[0]`, true},
		{"plperl", `our $tenant = $_[0]`, true},
		{"plperl", `$main::tenant = $_[0]`, true},
		{"plperl", `my $n = $_[0]; return $n + 1`, false},
		{"plpython3u", `GD["tenant"] = name`, true},
		{"plpython3u", `return name.lower()`, false},
		{"plpython3u", `return plpy.execute("SELECT state FROM our_orders WHERE id = $1::int")`, false},
		{"plpython3u", "  global tenant\n  tenant = name", true},
		{"pltcl", `set GD(tenant) $1`, true},
		{"plv8", `plv8.tenant = name`, true},
		{"plv8", `return plv8.version == name`, false},
		{"plpgsql", `BEGIN RETURN state; END`, false},
	} {
		assert.Equal(t, c.keeps, keepsState(&catalog.Function{Language: c.language, Source: c.source}), c.source)
	}
}
