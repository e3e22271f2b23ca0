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
		{"plpython3u", `return plpy.execute("SELECT 1 FROM t WHERE state %s AND code = 'SD' AND $$x$$::text <> ''" % test)`, false},
		{"plpython3u", "state = n\nreturn state % 2", false},
		{"plperl", `spi_prepare('INSERT INTO state (id) VALUES ($1::int)')`, false},
		{"plperl", `state $calls = 0; return ++$calls`, true},
		{"plperl", `push @main::seen, $_[0]`, true},
		{"pltcl", `set ::tenant $1`, true},
		{"pltcl", `set GD(tenant) $1`, true},
		{"plv8", `plv8.tenant = name`, true},
		{"plv8", `return plv8.version == name`, false},
		{"plpgsql", `BEGIN RETURN state; END`, false},
	} {
		assert.Equal(t, c.keeps, keepsState(&catalog.Function{Language: c.language, Source: c.source}), c.source)
	}
}

func TestCodeThatCannotBeReadKeepsStateUnlessItIsKnown(t *testing.T) {
	for _, c := range []struct {
		catalog.Function
		keeps bool
	}{
		{catalog.Function{Language: "c", Volatile: true, Extension: "pg_variables", Name: "pgv_set"}, true},
		{catalog.Function{Language: "c", Volatile: true, Name: "set_tenant"}, true},
		{catalog.Function{Language: "pllua", Volatile: true, Name: "set_tenant"}, true},
		{catalog.Function{Language: "c", Immutable: true, Name: "distance"}, false},
		{catalog.Function{Language: "c", Volatile: true, Name: "uuid_generate_v7", Result: "uuid"}, false},
		{catalog.Function{Language: "c", Volatile: true, Extension: "pgcrypto", Name: "gen_salt"}, false},
		{catalog.Function{Language: "c", Volatile: true, Extension: "dblink", Name: "dblink_exec"}, false},
		{catalog.Function{Language: "internal", Volatile: true, Builtin: true, Name: "random"}, false},
	} {
		assert.Equal(t, c.keeps, keepsState(&c.Function), c.Name)
	}
}
