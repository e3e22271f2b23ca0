package analyze_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

func TestAssignmentsAreCommandsAndCalls(t *testing.T) {
	type all = []analyze.Assignment
	lasting, local := all{{Name: "a.b", Lasting: true}}, all{{Name: "a.b", Local: true}}
	for text, want := range map[string]all{
		"UPDATE t\nSET role = 1":                                  nil,
		"ALTER ROLE r\nRESET work_mem":                            nil,
		"EXECUTE 'UPDATE ' || t || ' SET role = 1'":               nil,
		"IF tg_op = 'UPDATE' THEN -- update\n/**/ SET a.b = 1":    lasting,
		"EXECUTE 'UPDATE t SET n = 1;' || 'SET a.b = 1'":          lasting,
		"EXECUTE $q$SET LOCAL a.b = '$q$ || v":                    local,
		`EXECUTE E'SELECT 1;\nSET a.b = 1'`:                       lasting,
		"EXECUTE 'SELECT set_config(''a.b'', f(1, '')''), true)'": local,
		"# it's Python\nplpy.execute('SET a.b = 1')":              lasting,
		`plpy.execute("SET a.b = 1")`:                             lasting,
		"EXECUTE 'SET LOCAL ' || name":                            {{Name: catalog.AnySetting, Local: true}},
		"SELECT set_config($1, $2, $3)":                           {{Name: catalog.AnySetting, Local: true, Lasting: true}},
		"SELECT set_config('a.b', '', NOT true)":                  {{Name: "a.b", Local: true, Lasting: true}},
	} {
		require.Equal(t, want, analyze.AssignmentsIn(text), text)
		for end := range text {
			analyze.OwnAssignments(text[:end], nil) // a piece may end anywhere
		}
	}
}
